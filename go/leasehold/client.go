// Package leasehold is the client of a transactional key-value store whose row locks are leases.
//
// Keys are strings of any bytes, and values are byte slices, which are nil only for an absent row. Every call copies
// its arguments, and its results are the caller's. Leases are renewed in the background while a transaction's work runs.
package leasehold

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// Client talks to a cluster's gateways. Share one among all goroutines.
type Client struct {
	settings settings
	// A watch's stream has connections of its own: at a proxy, one that is unread can block its connection.
	calls, feeds *pool
	stop         context.CancelFunc
	// The open ones, each with how it was issued.
	snapshots sync.Map

	mu sync.Mutex
	// What must end before the connections close: open transactions and watches.
	users    map[user]struct{}
	isClosed bool
	closing  sync.Once
}

type user interface{ clientCloses() }

// Work is the body of a transaction. Its error, or a panic, rolls that back, or gives a resumed hold back.
type Work func(*Txn) error

// Outcome is what became of a transaction.
type Outcome string

// The outcomes.
const (
	Committed  Outcome = "committed"
	RolledBack Outcome = "rolled_back"
	Undecided  Outcome = "undecided"
)

// FoundHold is an open hold, and what it publishes under a key.
type FoundHold struct {
	Value []byte
	// Left is zero if only a resumer keeps it, or it may have run out while the answer was on its way.
	Left time.Duration
	// Handle works for as long as the one that the detach gave, but is spelled differently.
	Handle string
}

// Open returns a client, which connects at its first call. Separate the gateways' addresses with commas.
// With none, it takes LEASEHOLD_GATEWAY, or else 127.0.0.1:7500.
func Open(gateways string, options ...ClientOption) (*Client, error) {
	own := settings{leaseMs: 5000, lockWaitMs: 30_000, attempts: 10, timeout: 10 * time.Second, tls: os.Getenv("LEASEHOLD_TLS")}
	for _, option := range options {
		if err := option.apply(&own); err != nil {
			return nil, err
		}
	}
	var folder *tlsFolder
	var err error
	if own.tls != "" {
		if folder, err = readTLSFolder(own.tls); err != nil {
			return nil, err
		}
	}
	endpoints, err := endpointsOf(cmp.Or(gateways, os.Getenv("LEASEHOLD_GATEWAY"), "127.0.0.1:7500"), folder, own.timeout)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	if folder != nil {
		go folder.follow(ctx)
	}
	calls, feeds := newPool(endpoints, own.timeout), newPool(endpoints, own.timeout)
	return &Client{settings: own, calls: calls, feeds: feeds, stop: stop, users: map[user]struct{}{}}, nil
}

// Transact runs work once, and commits. If ctx ends, the locks are freed at once.
// An error other than [ErrUnknown] means that it has not committed, unless the work did so itself.
func (c *Client) Transact(ctx context.Context, work Work, options ...Option) error {
	job, err := c.newJob(options)
	if err != nil {
		return err
	}
	return c.perform(c.newTxn(ctx, job), work)
}

// Run is like Transact, but runs work again after a transient error, never if it has committed or may have,
// or if another goroutine has rolled it back.
func (c *Client) Run(ctx context.Context, work Work, options ...Option) error {
	job, err := c.newJob(options)
	if err != nil {
		return err
	}
	var token string
	var state []byte
	for failures := 1; ; failures++ {
		txn := c.newTxn(ctx, job)
		err := c.perform(txn, func(txn *Txn) error {
			if token != "" || len(state) > 0 {
				rerun := &pb.Request{Call: &pb.Request_Rerun{Rerun: &pb.Rerun{Token: token, State: state}}}
				if _, err := txn.call(ctx, rerun); err != nil {
					return err
				}
			}
			token = ""
			return work(txn)
		})
		if errors.Is(err, ErrExpired) && txn.link.hasUsedMaxHold() {
			return final(err)
		}
		own, ok := errors.AsType[*Error](err)
		if !ok || !own.Transient || failures >= job.attempts {
			return err
		}
		pause := rand.N(2 * time.Millisecond << min(failures, 9))
		if token = cmp.Or(token, txn.knownToken()); own.retry != nil {
			state, pause = own.retry.State, duration(own.retry.AfterMs)
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// Resume takes over a detached transaction, runs work unless that is nil, and commits.
// Unless it commits, rolls back or detaches, the hold is given back and the handle works again.
func (c *Client) Resume(ctx context.Context, handle string, work Work, options ...Option) error {
	if err := checkText("a handle", handle); err != nil {
		return err
	}
	return c.Transact(ctx, func(txn *Txn) error {
		if _, err := txn.call(ctx, &pb.Request{Call: &pb.Request_Resume{Resume: handle}}); err != nil || work == nil {
			return err
		}
		return work(txn)
	}, options...)
}

// Extend keeps a detached transaction for at least ttl from now, under the same handle. It returns the time left.
func (c *Client) Extend(ctx context.Context, handle string, ttl time.Duration) (time.Duration, error) {
	ms, err := millis("a ttl", ttl, 0)
	if err = cmp.Or(err, checkText("a handle", handle)); err != nil {
		return 0, err
	}
	return extend(ctx, c.calls, &pb.ExtendHoldRequest{Handle: handle, TtlMs: ms})
}

// FindHold returns the open hold that publishes a key, or nil.
func (c *Client) FindHold(ctx context.Context, key string) (*FoundHold, error) {
	own, err := keyOf(key)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	found, err := ask(ctx, c.calls, &pb.FindHoldRequest{Key: own}, (*connection).FindHold, errorIn)
	if found.GetValue() == nil {
		return nil, err
	}
	return &FoundHold{found.Value, max(until(began.Add(duration(found.LeftMs))), 0), found.Handle}, nil
}

// Available is what a new transaction could take from a counter now: its value, less all that is reserved.
func (c *Client) Available(ctx context.Context, key string) (int64, error) {
	own, err := keyOf(key)
	if err != nil {
		return 0, err
	}
	answer, err := ask(ctx, c.calls, &pb.GetAvailableRequest{Key: own}, (*connection).GetAvailable, errorIn)
	return int64(answer.GetAmount()), err
}

// Get reads the latest committed value. It returns nil only if there is no such row.
func (c *Client) Get(ctx context.Context, key string) (value []byte, err error) {
	err = c.Transact(ctx, func(txn *Txn) error {
		value, err = txn.Get(ctx, key)
		return err
	}, onlyReads)
	return value, err
}

// Put writes one row, in a transaction of its own.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...PutOption) error {
	write, refusal := putOf(key, value, options)
	return c.Run(ctx, func(txn *Txn) error { return txn.write(write, refusal) })
}

// Delete deletes one row, in a transaction of its own.
func (c *Client) Delete(ctx context.Context, key string) error {
	return c.Run(ctx, func(txn *Txn) error { return txn.Delete(key) })
}

// Add adds to a counter, in a transaction of its own.
func (c *Client) Add(ctx context.Context, key string, amount int64) error {
	return c.Run(ctx, func(txn *Txn) error { return txn.Add(key, amount) })
}

// Held returns the keys of a range that are locked. For a seat map, ask this first and scan afterwards.
func (c *Client) Held(ctx context.Context, keys Range) (held []string, _ error) {
	scan, err := keys.scan()
	if err != nil {
		return nil, err
	}
	if scan.Reverse {
		return nil, invalid("locked keys cannot be listed in reverse")
	}
	err = c.Transact(ctx, func(txn *Txn) error {
		request := &pb.Request{Call: &pb.Request_Held{Held: &pb.Held{Start: scan.Start, End: scan.End, Limit: scan.Limit}}}
		answer, err := txn.call(ctx, request)
		for _, row := range answer.GetRows().GetRows() {
			held = append(held, string(row.Key))
		}
		return err
	})
	return held, err
}

// Outcome says what became of a transaction, whichever client ran it. None of its errors is transient.
func (c *Client) Outcome(ctx context.Context, token string) (Outcome, error) {
	return c.outcome(ctx, &pb.GetOutcomeRequest{Token: token})
}

// Settle is like Outcome, but rolls an undecided transaction back, so the answer is final.
func (c *Client) Settle(ctx context.Context, token string) (Outcome, error) {
	return c.outcome(ctx, &pb.GetOutcomeRequest{Token: token, Settle: true})
}

// Close rolls open transactions back, gives resumed holds back, and closes watches.
func (c *Client) Close() {
	c.closing.Do(func() {
		var ending sync.WaitGroup
		c.mu.Lock()
		c.isClosed = true
		for one := range c.users {
			ending.Go(one.clientCloses)
		}
		c.mu.Unlock()
		ending.Wait()
		c.stop()
		c.calls.close()
		c.feeds.close()
	})
}

func (c *Client) outcome(ctx context.Context, request *pb.GetOutcomeRequest) (Outcome, error) {
	if err := checkText("a token", request.Token); err != nil {
		return "", err
	}
	answer, err := ask(ctx, c.calls, request, (*connection).GetOutcome, nil)
	if err != nil {
		return "", final(err)
	}
	switch answer.State {
	case pb.Outcome_COMMITTED:
		noteCommit(answer.Timestamp)
		return Committed, nil
	case pb.Outcome_ROLLED_BACK:
		return RolledBack, nil
	case pb.Outcome_UNDECIDED:
		return Undecided, nil
	}
	return "", lasting(ErrTooOld, "the store no longer remembers that transaction, or it was another cluster's")
}

func (c *Client) newJob(options []Option) (*job, error) {
	job := &job{settings: c.settings, id: rand.Uint64()}
	for _, option := range options {
		if err := option(&job.settings); err != nil {
			return nil, err
		}
	}
	return job, nil
}

func (c *Client) newTxn(ctx context.Context, job *job) *Txn {
	txn := &Txn{link: link{pool: c.calls, job: job}, block: ctx}
	txn.reader = reader{txn}
	return txn
}

func (c *Client) perform(txn *Txn, work Work) (err error) {
	if err := c.admit(txn.block, txn); err != nil {
		return err
	}
	defer c.dismiss(txn)
	defer context.AfterFunc(txn.block, func() { txn.interrupt(txn.block) })()
	// Also after a panic, or runtime.Goexit.
	defer func() {
		txn.mu.Lock()
		defer txn.mu.Unlock()
		txn.giveBack()
		if txn.state.isUnknown() && err != nil && !errors.Is(err, ErrUnknown) {
			// Or the work's own error, such as its context's, would pass for a rollback.
			err = txn.checkOpen()
		} else if txn.commitTS != 0 || txn.state == detached || (txn.resumed == nil && txn.isGivenUpByAnother()) {
			err = final(err)
		}
	}()
	if err := work(txn); err != nil {
		return err
	}
	txn.mu.Lock()
	defer txn.mu.Unlock()
	return txn.complete()
}

func (c *Client) admit(ctx context.Context, one user) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed {
		return errClosed
	}
	if ctx.Err() == nil {
		c.users[one] = struct{}{}
		return nil
	}
	return ctx.Err()
}

func (c *Client) dismiss(one user) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.users, one)
}

// clientCloses leaves a commit that is under way a moment to ask what became of it.
func (t *Txn) clientCloses() {
	t.mu.Lock()
	t.fail(errClosed)
	committing, limit := t.committing, countDown(time.Second)
	t.mu.Unlock()
	if committing != nil {
		receive(context.Background(), committing, &limit)
	}
}
