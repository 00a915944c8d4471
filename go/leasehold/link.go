package leasehold

// Invariant: every stream of a piece of work has a higher attempt, so the store ends what an earlier one left in its way.

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// A gateway sends no ping until a stream's first message is whole, so a larger one goes behind the options.
const firstBytes = 4 << 10

// How often more a first call is made after its stream has broken at the last gateway. A proxy may only have ended a connection.
const repeats = 2

// A job is what the attempts of one piece of work share.
type job struct {
	settings
	id      uint64
	streams atomic.Uint32
}

// A link is a transaction's way to a gateway: one stream, which carries one call at a time.
type link struct {
	pool *pool
	job  *job

	mu                    sync.Mutex
	stream                *stream
	wasAnswered, isClosed bool
	firstLockAt           time.Time
	// The contexts of WhileHeld, and what decides their end and its cause.
	listeners                          map[context.Context]context.CancelCauseFunc
	isGivenUp, isResumer, isCommitting bool
}

// exchange fails only if the stream has, which ends the transaction.
func (l *link) exchange(ctx context.Context, messages []*pb.Request, patience time.Duration) (answer *pb.Response, err error) {
	l.mu.Lock()
	open := l.stream
	switch messages[len(messages)-1].Call.(type) {
	case *pb.Request_Commit:
		l.isCommitting = true
	case *pb.Request_Lock, *pb.Request_Take, *pb.Request_Token:
		l.firstLockAt = cmp.Or(l.firstLockAt, time.Now())
	}
	l.mu.Unlock()
	if open != nil {
		answer, _, err = l.send(open, messages, patience, patience)
	} else {
		answer, err = l.begin(ctx, messages)
	}
	l.mu.Lock()
	l.wasAnswered, l.isResumer = l.wasAnswered || err == nil, l.isResumer || answer.GetResumed() != nil
	l.mu.Unlock()
	l.review()
	return answer, err
}

// begin makes the first call. Until that is answered the application has seen nothing, so another gateway can start
// afresh. They share the timeout, from the last word of any: each may be silent for half of what is left.
func (l *link) begin(ctx context.Context, messages []*pb.Request) (*pb.Response, error) {
	left := l.pool.timeout
	for others := len(l.pool.endpoints) - 1; ; others-- {
		at, err := l.pool.acquire(ctx)
		if err != nil {
			return nil, err
		}
		began, share := time.Now(), time.Duration(min(max(others, 0), 1)+1)
		open := openStream(l.pool, at, duration(l.job.leaseMs), func() { l.review() })
		l.mu.Lock()
		isClosed := l.isClosed
		l.stream = open
		l.mu.Unlock()
		if isClosed {
			open.end(nil, errCancelled)
		}
		answer, isSilent, err := l.send(open, l.withOptions(messages, open), left/share, l.pool.timeout/share)
		if !errors.Is(err, ErrUnavailable) || !IsTransient(err) {
			return answer, err
		}
		if heard := open.lastHeard(); !heard.IsZero() {
			left, messages = l.pool.timeout/2, afterWaiting(messages, heard.Sub(began))
		} else if isSilent {
			left -= left / share
		} else if others <= 0 {
			left -= time.Since(began)
		}
		if others <= 0 && (isSilent || left <= 0 || others == -repeats) {
			return nil, err
		}
	}
}

// withOptions leaves the messages as they are, since an earlier stream may still be encoding them.
func (l *link) withOptions(messages []*pb.Request, on *stream) []*pb.Request {
	first, opening := messages[0], &pb.Request{Options: l.job.options(l.job.id)}
	opening.Options.Attempt = l.job.streams.Add(1) - 1
	opening.Options.Member = &pb.Member{Group: l.pool.group, Number: on.number}
	_, isResume := first.Call.(*pb.Request_Resume)
	if isResume || first.GetRerun() != nil || proto.Size(first) <= firstBytes {
		opening.Writes, opening.Call, opening.After, messages = first.Writes, first.Call, first.After, messages[1:]
	}
	return append([]*pb.Request{opening}, messages...)
}

// afterWaiting returns the messages with what is left of the call's wait.
func afterWaiting(messages []*pb.Request, waited time.Duration) []*pb.Request {
	last := len(messages) - 1
	call := proto.CloneOf(messages[last])
	var wait *uint32
	if lock := call.GetLock(); lock != nil {
		wait = lock.WaitMs
	} else if take := call.GetTake(); take != nil {
		wait = take.WaitMs
	}
	if wait != nil && *wait > 0 {
		*wait = uint32(max(int64(*wait)-waited.Milliseconds(), 1))
	}
	return append(messages[:last:last], call)
}

func (l *link) send(on *stream, messages []*pb.Request, first, patience time.Duration) (*pb.Response, bool, error) {
	answer, isSilent, err := on.exchange(messages, first, patience)
	if (err != nil && err != errCancelled) || refusalOf(answer).GetTryAnotherGateway() {
		err = l.pool.moveOn(on.at, err, isSilent)
	}
	return answer, isSilent, err
}

func refusalOf(answer *pb.Response) *pb.Error { return cmp.Or(answer.GetError(), answer.GetEnded()) }

func (l *link) current() *stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stream
}

// close breaks the stream, for good.
func (l *link) close() {
	l.mu.Lock()
	open := l.stream
	l.isClosed = true
	l.mu.Unlock()
	l.giveUp()
	if open != nil {
		open.end(nil, errCancelled)
	}
}
