package leasehold

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// nginx closes a connection on which it finds over 256 new streams at once, even if they have been cancelled.
const mostAbandoned = 64

// A connection is one gRPC channel to one gateway. Once it has broken, a new one takes its place, with no backoff.
type connection struct {
	pb.GatewayClient
	*endpoint
	channel  *grpc.ClientConn
	born     time.Time
	builtOn  *certificates
	diagnose func() string

	socket   atomic.Pointer[net.TCPConn]
	wasHeard atomic.Bool
	// Since when it has owed a word, even if the calls that it owes have been cancelled.
	askedAt atomic.Pointer[time.Time]
	// The calls that were cancelled unanswered, and that the peer may have yet to read.
	abandoned atomic.Int32
	// Its gateway could not give a timestamp, and the pool has yet to hear of that.
	isRefusing atomic.Bool

	// The pool's mutex guards these.
	calls              int
	isStale, isRetired bool
}

func connect(to *endpoint, address string) (*connection, error) {
	c := &connection{endpoint: to, born: time.Now(), builtOn: to.certificates(), diagnose: sync.OnceValue(to.diagnose)}
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		conn, socket, err := to.dial(ctx, address)
		if err == nil {
			c.socket.Store(socket)
		}
		return conn, err
	}
	channel, err := grpc.NewClient("passthrough:///gateway",
		// The dialer resolves the name and does TLS. With one, gRPC also ignores https_proxy.
		grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithAuthority(to.address), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(16<<20))
	if err != nil {
		return nil, invalid("gateway %s: %v", to.address, err)
	}
	c.GatewayClient, c.channel = pb.NewGatewayClient(channel), channel
	channel.Connect()
	return c, nil
}

func (c *connection) isReady() bool { return c.channel.GetState() == connectivity.Ready }

func (c *connection) isDialling() bool {
	state := c.channel.GetState()
	return state == connectivity.Connecting || (state == connectivity.Idle && !c.wasHeard.Load() && c.isYoung())
}

func (c *connection) isYoung() bool { return time.Since(c.born) < dialWait }

// awaitDial waits until it works or has failed, or is no longer young.
func (c *connection) awaitDial(ctx context.Context, young time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, c.born.Add(young))
	defer cancel()
	for state := c.channel.GetState(); c.isDialling() && c.channel.WaitForStateChange(ctx, state); {
		state = c.channel.GetState()
	}
}

func (c *connection) hear() {
	if c.askedAt.Load() != nil || !c.wasHeard.Load() {
		c.wasHeard.Store(true)
		c.askedAt.Store(nil)
	}
}

// miss takes the end of a call that has had no answer. If that was cancelled, a question of the client's own takes its place.
func (c *connection) miss(isCancelled bool) {
	if !isCancelled {
		c.askedAt.Store(nil)
	} else if c.abandoned.Add(1) == 1 {
		go func() {
			for calls := c.abandoned.Load(); calls > 0; calls = c.abandoned.Add(-calls) {
				c.followUp()
			}
		}()
	}
}

// followUp ends once the peer has read all earlier streams, and shows whether its gateway reaches the cluster.
func (c *connection) followUp() {
	call, err := c.Transact(context.Background())
	if err == nil {
		// Recv gives their errors too.
		_, _ = call.Send(&pb.Request{Call: &pb.Request_StartTs{}}), call.CloseSend()
	}
	for err == nil {
		var answer *pb.Response
		if answer, err = call.Recv(); answer.GetEnded() != nil || answer.GetError().GetTryAnotherGateway() {
			c.isRefusing.Store(true)
		} else if answer.GetStartTs() != 0 {
			c.hear()
		}
	}
	c.miss(false)
}

func (c *connection) isChoked() bool { return c.abandoned.Load() >= mostAbandoned }

func (c *connection) silence() *Error {
	return transient(ErrUnavailable, "gateway %s has fallen silent", c.address)
}

// explain translates the status of a call. Calls that fail before the gateway has been heard share one diagnosis.
func (c *connection) explain(err error) *Error {
	given := status.Convert(err)
	explained := lasting(ErrUnavailable, "gateway %s: %s", c.address, given.Message())
	switch given.Code() {
	case codes.InvalidArgument, codes.OutOfRange:
		explained.Kind = ErrInvalid
	case codes.PermissionDenied:
		explained.Kind = ErrForbidden
	case codes.FailedPrecondition:
		explained.Kind = ErrIncompatible
	case codes.ResourceExhausted:
		explained.Kind, explained.Transient = ErrOverloaded, true
	case codes.Unimplemented:
		explained.Message += " (it is no Leasehold gateway, or is too old: upgrade the gateways first)"
	default:
		if given.Code() != codes.Canceled && !c.wasHeard.Load() && !c.isReady() && c.diagnose() != "" {
			return lasting(ErrUnavailable, "gateway %s: %s", c.address, c.diagnose())
		}
		explained.Transient = true
	}
	return explained
}
