package leasehold

// Invariant: pings are echoed whatever the application is doing, and ahead of every request that has yet to leave.
//
// Invariant: goodUntil is never past the lease's end. It counts from when a message of this process left, so a report
// that has waited in a socket through a pause proves nothing new.

import (
	"context"
	"sync"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// A stream is one Transact call. It has a goroutine that reads and one that writes, since a large write can block.
type stream struct {
	from *pool
	at   *connection
	// Among its pool's members.
	number uint64
	// signal is called after each change of the lease, and before the gateway can learn of that.
	signal func()
	cancel context.CancelFunc
	done   context.Context
	// Each wakes the writer, or the call that waits.
	toSend, news chan struct{}

	mu        sync.Mutex
	outbox    []*pb.Request
	pong      uint64
	sent      departures
	lease     time.Duration
	serial    uint64
	goodUntil time.Time
	heardAt   time.Time
	answer    *pb.Response
	// The detour that it relies on, and when that last reported its lease.
	keeper *departures
	keptAt time.Time
	// A call waits for its answer.
	isAsking bool
	// A call has left that may be answered with a token.
	mayHold bool
	// Only its side is still to be closed, after `cancel` if it must send that.
	isParting, mustCancel bool
	partingEnd            *time.Timer
	// One of these answers every further call.
	last    *pb.Response
	failure *Error
}

var errCancelled = lasting(ErrUnavailable, "the stream was cancelled")

// parting is how long a stream waits for its gateway to end it.
const parting = time.Second

func openStream(from *pool, at *connection, lease time.Duration, signal func()) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &stream{from: from, at: at, lease: lease, isAsking: true, signal: signal, cancel: cancel, done: ctx}
	s.toSend, s.news = make(chan struct{}, 1), make(chan struct{}, 1)
	from.join(s)
	go func() {
		defer s.leave()
		call, err := at.Transact(ctx)
		if err == nil {
			go s.write(ctx, call)
			err = s.read(call)
		}
		s.mu.Lock()
		isUnanswered, isCancelled := s.isAsking && s.last == nil, s.failure != nil
		s.mu.Unlock()
		if isUnanswered {
			at.miss(isCancelled)
		}
		if !s.hasEnded() {
			s.end(nil, at.explain(err))
		}
	}()
	return s
}

func (s *stream) leave() {
	s.cancel()
	s.mu.Lock()
	if s.partingEnd != nil {
		s.partingEnd.Stop()
	}
	s.mu.Unlock()
	s.from.mu.Lock()
	defer s.from.mu.Unlock()
	delete(s.from.members, s.number)
	s.from.releaseLocked(s.at)
}

func wake(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

// write stops at an error, which the reader gets too, after all that the gateway has sent.
func (s *stream) write(ctx context.Context, call pb.Gateway_TransactClient) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.toSend:
		}
		for {
			message, isLast := s.depart()
			if message != nil && call.Send(message) != nil {
				return
			}
			if isLast {
				_ = call.CloseSend()
				return
			}
			if message == nil {
				break
			}
		}
	}
}

func (s *stream) depart() (message *pb.Request, isLast bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.mustCancel:
		return &pb.Request{Cancel: true}, true
	case s.last != nil || s.failure != nil:
		return nil, s.isParting
	case s.pong != 0:
		message, s.pong = &pb.Request{Pong: s.pong}, 0
	case len(s.outbox) > 0:
		message, s.outbox = s.outbox[0], s.outbox[1:]
	default:
		return nil, false
	}
	switch message.Call.(type) {
	case *pb.Request_Lock, *pb.Request_Take, *pb.Request_Token, *pb.Request_Resume, *pb.Request_Rerun:
		s.mayHold = true
	}
	s.sent.add()
	return message, false
}

func (s *stream) read(call pb.Gateway_TransactClient) error {
	var rows []*pb.Row
	isInValue := false
	for {
		message, err := call.Recv()
		if err != nil {
			return err
		}
		s.at.hear()
		switch kind := message.Kind.(type) {
		case *pb.Response_Ended, *pb.Response_Committed, *pb.Response_Handle:
			s.end(message, nil)
			continue
		case *pb.Response_Rows:
			parts := kind.Rows.Rows
			if isInValue && len(rows) > 0 && len(parts) > 0 {
				last := rows[len(rows)-1]
				last.Value, parts = append(last.Value, parts[0].Value...), parts[1:]
			}
			rows, isInValue = append(rows, parts...), kind.Rows.MoreOfValue
			if !kind.Rows.More {
				kind.Rows.Rows, rows = rows, nil
			}
		case *pb.Response_Error:
			rows = nil
		}
		s.take(message)
	}
}

// noteLease takes a report that counts these messages.
func (s *stream) noteLease(lease *pb.Lease, sent *departures) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lease.GetReceived() == 0 {
		return
	}
	if from := sent.confirm(lease.Received); lease.Serial > s.serial {
		s.serial, s.goodUntil = lease.Serial, from.Add(duration(lease.GoodMs))
	}
}

func (s *stream) take(message *pb.Response) {
	s.noteLease(message.Lease, &s.sent)
	s.signal()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	s.heardAt = time.Now()
	if resumed := message.GetResumed(); resumed != nil {
		s.lease = duration(resumed.LeaseMs)
	}
	if ping := message.GetPing(); ping != nil {
		s.pong = ping.Number
		wake(s.toSend)
	} else if message.Kind != nil && !message.GetRows().GetMore() {
		s.answer, s.isAsking = message, false
	}
	wake(s.news)
}

// end takes the stream's last message, or breaks it. A gateway keeps the locks of one that only breaks, and after a reset
// nginx drops its connection to the gateway. So only a read that is under way is reset at once.
func (s *stream) end(last *pb.Response, failure *Error) {
	s.mu.Lock()
	isFirst := s.last == nil && s.failure == nil
	if isFirst {
		s.last, s.failure = last, failure
	}
	mustCancel, isIdle := s.mayHold && last == nil, last != nil || (!s.isAsking && !s.heardAt.IsZero())
	s.mu.Unlock()
	s.signal()
	if isFirst && mustCancel {
		s.from.part(s.done)
	}
	if isFirst && (mustCancel || isIdle) {
		s.mu.Lock()
		s.isParting, s.mustCancel, s.partingEnd = true, mustCancel, time.AfterFunc(parting, s.cancel)
		s.mu.Unlock()
		wake(s.toSend)
	} else if isFirst {
		s.cancel()
	}
	wake(s.news)
}

// hasEnded and lastMessage take nil for a stream that is still to be opened.
func (s *stream) hasEnded() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last != nil || s.failure != nil
}

func (s *stream) lastMessage() *pb.Response {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// leaseLeft is for how long the locks are proven to last.
func (s *stream) leaseLeft() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil || s.failure != nil {
		return 0
	}
	return until(s.goodUntil)
}

func (s *stream) lastHeard() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heardAt
}

// exchange sends the messages of a call, and returns the last one of its answer, with the rows of all. It fails if
// the stream breaks, or is silent for first, or for patience after any message.
func (s *stream) exchange(messages []*pb.Request, first, patience time.Duration) (_ *pb.Response, isSilent bool, _ error) {
	s.mu.Lock()
	s.outbox, s.isAsking = append(s.outbox, messages...), true
	s.mu.Unlock()
	wake(s.toSend)
	for limit := countDown(first); ; {
		s.mu.Lock()
		answer, last, failure := s.answer, s.last, s.failure
		s.answer = nil
		s.mu.Unlock()
		switch {
		case answer != nil:
			return answer, false, nil
		case last != nil:
			return last, false, nil
		case failure != nil:
			return nil, isSilent, failure
		}
		if _, ok := receive(context.Background(), s.news, &limit); ok {
			limit = countDown(patience)
		} else {
			isSilent = true
			s.end(nil, s.at.silence())
		}
	}
}
