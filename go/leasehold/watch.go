package leasehold

// Invariant: no acknowledgement is past a commit that the application has yet to be done with.
//
// Invariant: a watch that is closing repeats no call that a gateway has sent back, since that could undo a later replay.

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

const (
	acknowledgeEvery    = 250 * time.Millisecond
	lastAcknowledgement = 2 * time.Second
	// gRPC shows only whole messages, so one must arrive within the timeout even on a slow link.
	messageBytes = 16 << 10
)

// ErrWatchClosed is what [Watch.Next] returns once the watch or its client has been closed.
var ErrWatchClosed error = lasting(ErrInvalid, "the watch is closed")

// Commit is one transaction.
type Commit struct {
	Timestamp Timestamp
	// Cursor goes on right after this transaction.
	Cursor string
	// Writes are those to the watched range, in key order. A nil value is a deletion.
	Writes []Row
}

// WatchOptions say where a watch begins, and who remembers how far it has come.
type WatchOptions struct {
	// Since is a cursor, and After a timestamp such as a snapshot's. With neither, it goes on from its Name, or from now.
	Since string
	After Timestamp
	// Cluster is the one that issued After. A restored cluster needs it, unless the client has a snapshot open there.
	Cluster string
	// Part takes one of Parts shares of the transactions, counted from zero. Order holds only within a share.
	Part, Parts uint32
	// With a Name, the cluster remembers how far the watch has come, and keeps its history while it is away.
	Name string
	// Keep is how far a name may fall behind before its history is given up. Zero means a day.
	Keep time.Duration
	// With ManualAck only Acknowledge moves the name past a commit. Otherwise asking for the next commit does.
	ManualAck bool
}

// Watch follows the commits to a range, whole and in timestamp order. Close it when done.
type Watch struct {
	client  *Client
	open    context.Context
	stop    context.CancelFunc
	closing sync.Once

	// Whoever has put a value in turn may read, and has these fields.
	turn   chan struct{}
	source *source
	ready  []Commit
	// The cursor of the last message, and that of the last commit returned until the application asks for more.
	reached, given string
	// How many gateways in a row have refused it for good, with no progress between.
	refusals int
	// What has closed it, so that asking again looks like no clean end.
	failure error

	mu           sync.Mutex
	subscription *pb.Subscription
	cursor       string
	// The last handled that the cluster has heard of.
	reported string
	refusal  error
}

// Watch opens a watch. The context covers only this call.
func (c *Client) Watch(ctx context.Context, keys Range, options WatchOptions) (*Watch, error) {
	options.Cluster = c.clusterOf(uint64(options.After), options.Cluster)
	subscription, err := options.subscription(keys, c.feeds)
	if err != nil {
		return nil, err
	}
	w := &Watch{client: c, subscription: subscription, turn: make(chan struct{}, 1)}
	w.open, w.stop = context.WithCancel(context.Background())
	// The first message has a cursor and no commit.
	if err = c.admit(ctx, w); err == nil {
		err = w.read(ctx)
	}
	if err != nil {
		if w.open.Err() != nil {
			err = errClosed
		}
		w.Close()
		return nil, err
	}
	w.cursor = w.reached
	go w.keepAdvancing()
	return w, nil
}

// Next waits for a commit. After ErrUnavailable, a transient error or the context's, the watch can be used again and
// misses nothing. Any other closes it, and is returned from then on.
func (w *Watch) Next(ctx context.Context) (Commit, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return Commit{}, ctx.Err()
	}
	if w.failure != nil {
		return Commit{}, w.failure
	}
	for {
		commit, err := w.pop(ctx)
		if commit != nil {
			return *commit, nil
		}
		if err == nil {
			err = w.read(ctx)
		}
		switch {
		case err == nil:
		case w.open.Err() != nil:
			return Commit{}, ErrWatchClosed
		case ctx.Err() == nil && !IsTransient(err) && !errors.Is(err, ErrUnavailable):
			w.failure = err
			w.Close()
			fallthrough
		default:
			return Commit{}, err
		}
	}
}

// Cursor goes on after all that Next has returned. It also moves while nothing commits.
func (w *Watch) Cursor() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.cursor
}

// Acknowledge moves the watch's name past a cursor.
func (w *Watch) Acknowledge(ctx context.Context, cursor string) error {
	if w.current().Name == "" || cursor == "" {
		return invalid("only a watch with a name can acknowledge, and only a cursor that a watch has given")
	}
	if err := checkText("a cursor", cursor); err != nil {
		return err
	}
	// After an unsafe recovery, a name takes no acknowledgement until a new stream has said where it is.
	var err error
	w.unlessReading(func() {
		if w.source == nil && w.open.Err() == nil {
			err = w.read(ctx)
		}
	})
	if err == nil {
		_, err = w.advance(ctx, cursor)
	}
	if errors.Is(err, ErrUnavailable) {
		w.unlessReading(w.drop)
	}
	return err
}

// Close tells the cluster how far a name has come, if it can. Otherwise the name's next run gets those commits again.
func (w *Watch) Close() {
	w.closing.Do(func() {
		if w.stop(); w.hasNews() {
			ctx, cancel := context.WithTimeout(context.Background(), lastAcknowledgement)
			defer cancel()
			_, _ = w.advance(ctx, "")
		}
		w.client.dismiss(w)
	})
}

func (w *Watch) clientCloses() { w.Close() }

func (w *Watch) unlessReading(do func()) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
		do()
	default:
	}
}

func (w *Watch) pop(ctx context.Context) (*Commit, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := cmp.Or(w.open.Err(), w.refusal); err != nil {
		return nil, err
	}
	if w.given != "" && !w.subscription.ManualAck {
		w.subscription.Handled, w.given = w.given, ""
	}
	if len(w.ready) == 0 {
		w.cursor = w.reached
	}
	if len(w.ready) == 0 || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	commit := &w.ready[0]
	w.ready, w.cursor, w.given = w.ready[1:], commit.Cursor, commit.Cursor
	return commit, nil
}

func (w *Watch) current() *pb.Subscription {
	w.mu.Lock()
	defer w.mu.Unlock()
	return proto.CloneOf(w.subscription)
}

func (w *Watch) hasNews() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.subscription.Name != "" && w.subscription.Handled != w.reported
}

// keepAdvancing also runs while the application is busy, since that keeps the history of a watch without a name.
func (w *Watch) keepAdvancing() {
	for due := time.Now(); w.open.Err() == nil; _ = sleep(w.open, acknowledgeEvery) {
		began := time.Now()
		if !w.hasNews() && began.Before(due) {
			continue
		}
		// The next time makes up for any other error. If the history has gone, the feed says so.
		again, err := w.advance(w.open, "")
		due = began.Add(again - acknowledgeEvery)
		if (errors.Is(err, ErrInvalid) || errors.Is(err, ErrForbidden)) && w.current().Name != "" {
			w.mu.Lock()
			w.refusal = err
			w.mu.Unlock()
			return
		}
	}
}

// advance says how soon to do so again.
func (w *Watch) advance(ctx context.Context, cursor string) (time.Duration, error) {
	for subscription := w.current(); ; {
		answer, err := ask(ctx, w.client.calls, &pb.AdvanceRequest{Subscription: subscription, Cursor: cursor}, (*connection).Advance, nil)
		if err = cmp.Or(err, errorOf(answer.GetError())); err != nil {
			return 0, err
		}
		if len(answer.Resume) == 0 {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.reported, w.subscription.Handled = cmp.Or(cursor, subscription.Handled), cmp.Or(cursor, w.subscription.Handled)
			return duration(answer.AgainMs), nil
		}
		if w.open.Err() != nil {
			return 0, invalid("the watch is closed, and another has opened under its name, so it can no longer acknowledge")
		}
		// An earlier try may still be encoding the old one.
		subscription = proto.CloneOf(subscription)
		subscription.Resume = answer.Resume
	}
}

func (o WatchOptions) subscription(keys Range, feeds *pool) (*pb.Subscription, error) {
	scan, err := keys.scan()
	switch err = cmp.Or(err, checkText("a name", o.Name), checkText("a cursor", o.Since), checkText("a cluster", o.Cluster)); {
	case err != nil:
		return nil, err
	case scan.Reverse || scan.Limit != nil:
		return nil, invalid("a watch's range has no limit and no reverse")
	case o.Part >= max(o.Parts, 1):
		return nil, invalid("there is no part %d of %d: they count from zero", o.Part, max(o.Parts, 1))
	case o.ManualAck && o.Name == "":
		return nil, invalid("ManualAck is for a watch with a name")
	case o.Since != "" && o.After != 0:
		return nil, invalid("a watch begins at Since or at After, not both")
	case o.Keep < 0:
		return nil, invalid("Keep cannot be %v", o.Keep)
	}
	subscription := &pb.Subscription{
		Start: scan.Start, End: scan.End, Part: o.Part, Parts: o.Parts, Name: o.Name, KeepMs: roundUp(o.Keep),
		Cluster: o.Cluster, ManualAck: o.ManualAck, MessageBytes: new(uint32(messageBytes)),
		TimeoutMs: roundUp(feeds.timeout), Gateways: uint32(len(feeds.endpoints)),
	}
	if o.Since != "" {
		subscription.Since = &pb.Subscription_Cursor{Cursor: o.Since}
	} else if o.After != 0 {
		subscription.Since = &pb.Subscription_After{After: uint64(o.After)}
	}
	return subscription, nil
}
