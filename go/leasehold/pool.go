package leasehold

// Invariant: a connection that works is kept until a newer one does, since its name may no longer resolve.
// Invariant: no connection is closed under a call, except when the client is.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	// Proxies allow 100 streams on a connection, and gRPC makes any more wait.
	crowd, full = 64, 96
	// How long a call waits for a new connection if an older one would do.
	dialWait = time.Second
	// The first try is short, since the connection may be stuck while a new one would work.
	firstTry   = 2 * time.Second
	roundPause = 50 * time.Millisecond
)

// A pool has the connections to a client's gateways. It uses one gateway until that fails, and then the next.
type pool struct {
	endpoints []*endpoint
	timeout   time.Duration
	// Its transactions' streams are the members of this, for a detour.
	group uint64

	mu      sync.Mutex
	current int
	// Oldest first, with the retired ones that still have calls.
	connections []*connection
	// By their latest failures.
	setUpWrongly map[*endpoint]bool
	isClosed     bool
	// By their numbers, of which so many have been given out.
	members   map[uint64]*stream
	joined    uint64
	isLooking bool
	// Each context ends with a stream that is telling its gateway to free its locks.
	parting sync.Map
}

func newPool(endpoints []*endpoint, timeout time.Duration) *pool {
	return &pool{endpoints: endpoints, timeout: timeout, group: rand.Uint64(), setUpWrongly: map[*endpoint]bool{}, members: map[uint64]*stream{}}
}

// acquire returns the connection for a call, which must release it.
func (p *pool) acquire(ctx context.Context) (*connection, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wanted, spare, err := p.choose()
	if err != nil {
		return nil, err
	}
	wanted.calls++
	if spare != nil {
		p.mu.Unlock()
		wanted.awaitDial(ctx, dialWait)
		if p.mu.Lock(); spare.calls >= full {
			p.mu.Unlock()
			wanted.awaitDial(ctx, p.timeout/3)
			p.mu.Lock()
		}
		if !wanted.isReady() && !spare.isRetired && spare.isReady() && !spare.isChoked() {
			spare.calls++
			p.releaseLocked(wanted)
			wanted = spare
		}
	}
	if wanted.askedAt.Load() == nil {
		wanted.askedAt.Store(new(time.Now()))
	}
	return wanted, nil
}

// choose also returns a spare, which is stale or crowded but works, unless the wanted one works.
func (p *pool) choose() (wanted, spare *connection, err error) {
	if p.isClosed {
		return nil, nil, errClosed
	}
	to := p.endpoints[p.current]
	for _, one := range p.connections {
		if one.endpoint != to || one.isRetired {
			continue
		}
		// Calls that are cancelled before they time out must not keep the client on a dead gateway.
		if asked := one.askedAt.Load(); asked != nil && time.Since(*asked) > p.timeout/2 {
			// A stale one's silence may be from its gateway's last turn.
			if !one.isStale {
				p.avoidLocked(to, true)
			}
			p.retire(func(other *connection) bool { return other == one })
			return p.choose()
		}
		if one.isRefusing.Swap(false) && !one.isStale {
			p.avoidLocked(to, true)
			return p.choose()
		}
		if !to.certificates().stillTrust(one.builtOn) {
			p.retire(func(other *connection) bool { return other == one })
			return p.choose()
		}
		one.isStale = one.isStale || one.builtOn != to.certificates()
		isFree := !one.isStale && one.calls < crowd
		switch {
		case one.isReady():
			if one.isChoked() {
				continue
			}
			if isFree {
				p.retire(func(other *connection) bool { return other.endpoint == to && other.isStale })
				return one, nil, nil
			}
			if spare == nil || one.calls < spare.calls {
				spare = one
			}
		case one.isDialling():
			if isFree && wanted == nil {
				wanted = one
			}
		case spare != nil && time.Since(one.born) < roundPause:
			return spare, nil, nil
		default:
			p.retire(func(other *connection) bool { return other == one })
			return p.choose()
		}
	}
	if wanted == nil {
		if wanted, err = connect(to, to.address); err == nil {
			p.connections = append(p.connections, wanted)
		}
	}
	return wanted, spare, err
}

// retire gives these connections no more calls, and closes every retired one that has none.
func (p *pool) retire(chosen func(*connection) bool) {
	p.connections = slices.DeleteFunc(p.connections, func(one *connection) bool {
		if one.isRetired = one.isRetired || chosen(one); !one.isRetired || one.calls > 0 {
			return false
		}
		// That may block on a stuck socket.
		go func() { _ = one.channel.Close() }()
		return true
	})
}

func (p *pool) release(used *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.releaseLocked(used)
}

func (p *pool) releaseLocked(used *connection) {
	if used.calls--; used.calls == 0 && used.isRetired {
		p.retire(func(*connection) bool { return false })
	}
}

// moveOn sends later calls to the next gateway, and to this one on a new connection, since it may be a balancer's.
// It returns the cause, made transient if that is this gateway's setup and another's may be right.
func (p *pool) moveOn(from *connection, cause error, isSilent bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.avoidLocked(from.endpoint, !from.isStale && !from.isRetired); isSilent {
		p.retire(func(one *connection) bool { return one == from })
	} else if from.isReady() {
		// Dials ahead, or the next call would wait for that.
		_, _, _ = p.choose()
	}
	own, ok := errors.AsType[*Error](cause)
	if !ok || own.Kind != ErrUnavailable || own.Transient {
		delete(p.setUpWrongly, from.endpoint)
	} else if p.setUpWrongly[from.endpoint] = true; len(p.setUpWrongly) < len(p.endpoints) {
		return transient(ErrUnavailable, "%s (another gateway may work, or come back)", own.Message)
	}
	return cause
}

// avoid leaves a gateway that has failed the other pool.
func (p *pool) avoid(failed *endpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.avoidLocked(failed, true)
}

func (p *pool) avoidLocked(failed *endpoint, isNews bool) {
	if p.endpoints[p.current] == failed {
		p.current = (p.current + 1) % len(p.endpoints)
	}
	for _, one := range p.connections {
		one.isStale = one.isStale || (isNews && one.endpoint == failed)
	}
}

// part makes close wait for a stream's end.
func (p *pool) part(stream context.Context) {
	p.parting.Store(stream, nil)
	context.AfterFunc(stream, func() { p.parting.Delete(stream) })
}

func (p *pool) close() {
	for stream := range p.parting.Range {
		<-stream.(context.Context).Done()
	}
	p.mu.Lock()
	connections := p.connections
	p.connections, p.isClosed = nil, true
	p.mu.Unlock()
	for _, one := range connections {
		_ = one.channel.Close()
	}
}

// ask makes a call at each gateway in turn, until the timeout. A try that has run out of patience stays open,
// since its answer may only be slow.
func ask[Request, Answer any](ctx context.Context, p *pool, request Request,
	method func(*connection, context.Context, Request, ...grpc.CallOption) (*Answer, error),
	refusal func(*Answer) error,
) (*Answer, error) {
	type result struct {
		try    int
		answer *Answer
		err    error
	}
	// The application's metadata is for its own services.
	asking, cancel := context.WithCancel(metadata.NewOutgoingContext(ctx, nil))
	defer cancel()
	results, total, patience := make(chan result), countDown(p.timeout), min(firstTry, p.timeout/2)
	for try, refusals := 1, 0; ; try++ {
		at, err := p.acquire(ctx)
		if err != nil {
			return nil, err
		}
		wasReady := at.isReady()
		go func() {
			answer, err := method(at, asking, request)
			if err != nil {
				at.miss(asking.Err() != nil)
				err = at.explain(err)
			} else if at.hear(); refusal != nil {
				err = refusal(answer)
			}
			p.release(at)
			select {
			case results <- result{try, answer, err}:
			case <-asking.Done():
			}
		}()
		limit := countDown(min(patience, total.left()))
		got, isAnswered := receive(ctx, results, &limit, &total)
		for isAnswered && got.err != nil && got.try != try {
			got, isAnswered = receive(ctx, results, &limit, &total)
		}
		switch {
		case isAnswered && got.err == nil:
			return got.answer, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !isAnswered:
			// Only a new connection shows that the answer is slow. In a cut, the dials must stay frequent.
			if got.err = at.silence(); at.isReady() && !wasReady {
				patience *= 2
			}
		case !mayBeTheGateways(got.err) && !errors.Is(got.err, ErrOverloaded):
			return nil, got.err
		}
		err = p.moveOn(at, got.err, !isAnswered)
		if refusals++; IsTransient(err) {
			refusals = 0
		}
		if refusals >= len(p.endpoints) || total.left() <= roundPause {
			return nil, err
		}
		if try%len(p.endpoints) == 0 && sleep(ctx, roundPause) != nil {
			return nil, ctx.Err()
		}
	}
}
