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
	at     *connection
	cancel context.CancelFunc
	// Each wakes the writer, or the call that waits.
	toSend, news chan struct{}

	mu     sync.Mutex
	outbox []*pb.Request
	pong   uint64
	// When each message left, but for the first so many that are forgotten.
	departures []time.Time
	forgotten  uint64
	serial     uint64
	goodUntil  time.Time
	heardAt    time.Time
	answer     *pb.Response
	// One of these answers every further call.
	last    *pb.Response
	failure *Error
}

var errCancelled = lasting(ErrUnavailable, "the stream was cancelled")

func openStream(from *pool, at *connection) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &stream{at: at, cancel: cancel, toSend: make(chan struct{}, 1), news: make(chan struct{}, 1)}
	go func() {
		defer from.release(at)
		call, err := at.Transact(ctx)
		if err == nil {
			go s.write(ctx, call)
			err = s.read(call)
		}
		if ctx.Err() == nil {
			s.end(nil, at.explain(err))
		}
	}()
	return s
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
		for message := s.depart(); message != nil; message = s.depart() {
			if call.Send(message) != nil {
				return
			}
		}
	}
}

func (s *stream) depart() (message *pb.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.pong != 0:
		message, s.pong = &pb.Request{Pong: s.pong}, 0
	case len(s.outbox) > 0:
		message, s.outbox = s.outbox[0], s.outbox[1:]
	default:
		return nil
	}
	s.departures = append(s.departures, time.Now())
	return message
}

func (s *stream) read(call pb.Gateway_TransactClient) error {
	var rows []*pb.Row
	for {
		message, err := call.Recv()
		if err != nil {
			return err
		}
		s.at.hear()
		switch kind := message.Kind.(type) {
		case *pb.Response_Ended, *pb.Response_Committed, *pb.Response_Handle:
			s.end(message, nil)
			return nil
		case *pb.Response_Rows:
			rows = append(rows, kind.Rows.Rows...)
			if !kind.Rows.More {
				kind.Rows.Rows, rows = rows, nil
			}
		case *pb.Response_Error:
			rows = nil
		}
		s.take(message)
	}
}

func (s *stream) take(message *pb.Response) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = time.Now()
	if lease := message.Lease; lease.GetSerial() > s.serial && lease.Received > 0 {
		for ; s.forgotten+1 < lease.Received && len(s.departures) > 1; s.forgotten++ {
			s.departures = s.departures[1:]
		}
		s.serial, s.goodUntil = lease.Serial, s.departures[0].Add(duration(lease.GoodMs))
	}
	if ping := message.GetPing(); ping != nil {
		s.pong = ping.Number
		wake(s.toSend)
	} else if message.Kind != nil && !message.GetRows().GetMore() {
		s.answer = message
	}
	wake(s.news)
}

// end takes the stream's last message, or breaks it.
func (s *stream) end(last *pb.Response, failure *Error) {
	s.mu.Lock()
	if s.last == nil && s.failure == nil {
		s.last, s.failure = last, failure
	}
	s.mu.Unlock()
	s.cancel()
	wake(s.news)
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
	s.outbox = append(s.outbox, messages...)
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
