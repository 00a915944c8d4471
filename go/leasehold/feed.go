package leasehold

// A watch's stream of messages, which is opened again at another gateway if one fails. Only the holder of Watch.turn
// calls these methods.
//
// Invariant: a stream is opened with the resume of the last message that was taken in.

import (
	"cmp"
	"context"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// A source is one stream. It is read only one message ahead, so a slow application holds the gateway back.
type source struct {
	at       *connection
	cancel   context.CancelFunc
	messages chan *pb.Commits
	// It runs on from one read to the next, since each may be cancelled sooner.
	patience countdown
	// Why messages was closed.
	failure error
	// Of a commit that is not whole yet.
	rows      []Row
	isInValue bool
}

func (w *Watch) subscribe(ctx context.Context) error {
	at, err := w.client.feeds.acquire(ctx)
	if err != nil {
		return err
	}
	streaming, cancel := context.WithCancel(w.open)
	from, request := &source{at: at, cancel: cancel, messages: make(chan *pb.Commits)}, w.current()
	go func() {
		defer w.client.feeds.release(at)
		defer close(from.messages)
		call, err := at.Subscribe(streaming, request)
		wasHeard := false
		for err == nil {
			var message *pb.Commits
			if message, err = call.Recv(); err == nil {
				wasHeard = true
				at.hear()
				select {
				case from.messages <- message:
				case <-streaming.Done():
				}
			}
		}
		if !wasHeard {
			at.miss(streaming.Err() != nil)
		}
		from.failure = at.explain(err)
	}()
	w.source, from.patience = from, w.patience()
	return nil
}

// read takes in one message, and queues its commits. It fails if no gateway gives one in time, or the feed has stalled.
func (w *Watch) read(ctx context.Context) error {
	feeds := w.client.feeds
	total := countDown(feeds.timeout)
	for failures := 0; ; {
		if w.source == nil {
			if err := w.subscribe(ctx); err != nil {
				return err
			}
		}
		from := w.source
		message, isHeard := receive(ctx, from.messages, &from.patience, &total)
		if message == nil && cmp.Or(ctx.Err(), w.open.Err()) != nil {
			return cmp.Or(ctx.Err(), w.open.Err())
		}
		from.patience = w.patience()
		if len(message.GetResume()) > 0 {
			w.mu.Lock()
			w.subscription.Resume = message.Resume
			w.mu.Unlock()
		}
		err := errorOf(message.GetEnded())
		if !isHeard {
			err = from.at.silence()
		} else if message == nil {
			err = from.failure
		}
		switch {
		case err != nil:
			if w.drop(); !mayBeTheGateways(err) && !IsTransient(err) {
				return err
			}
			w.client.calls.avoid(from.at.endpoint)
			err = feeds.moveOn(from.at, err, !isHeard)
			if w.refusals++; IsTransient(err) {
				w.refusals = 0
			}
			if failures++; failures == 1 {
				total = countDown(feeds.timeout)
			}
			if size := len(feeds.endpoints); w.refusals >= size || (failures >= size && total.left() <= 0) {
				return err
			}
			if err := sleep(ctx, roundPause); err != nil {
				return err
			}
		case message.Again:
			w.drop()
		case message.Cursor != "":
			if message.Cursor != w.reached {
				w.refusals, w.reached = 0, message.Cursor
			}
			w.ready = append(w.ready, from.join(message)...)
		}
		// That may come with the stream's end.
		if stalled := message.GetStalled(); stalled != nil {
			return transient(ErrUnavailable, "gateway %s: %s", from.at.address, stalled.Message)
		} else if message.GetCursor() != "" {
			return nil
		}
	}
}

// A message comes every half second.
func (w *Watch) patience() countdown { return countDown(max(w.client.feeds.timeout, time.Second)) }

func (w *Watch) drop() {
	if w.source != nil {
		w.source.cancel()
		w.source = nil
	}
}

// join returns the commits that are whole by this message.
func (s *source) join(message *pb.Commits) (whole []Commit) {
	for _, part := range message.Commits {
		rows := rowsOf(part.Writes)
		if s.isInValue && len(rows) > 0 {
			last := &s.rows[len(s.rows)-1]
			last.Value, rows = append(last.Value, rows[0].Value...), rows[1:]
		}
		s.rows, s.isInValue = append(s.rows, rows...), part.MoreOfValue
		if !part.More {
			whole, s.rows = append(whole, Commit{Timestamp(part.CommitTs), part.Cursor, s.rows}), nil
		}
	}
	return whole
}
