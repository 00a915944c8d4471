package leasehold

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// Txn is a transaction. Its reads see the committed state at one timestamp, and its own writes.
//
// It takes one call at a time, but any goroutine may end it or ask about its lease. If a call's context ends, so does
// the transaction. A bad argument leaves it as it was, but after a write that is rejected it cannot commit or detach.
type Txn struct {
	reader
	link link
	// block is the context that the work was given.
	block context.Context

	// mu is held throughout each call, except while that waits.
	mu                 sync.Mutex
	state              state
	writes             []*pb.Write
	scans              uint32
	hasWritten, isBusy bool
	// The goroutines that have called Rollback or GiveBack.
	givenUpBy []string
	// Why a write is missing. Nothing shows whether the application has looked at that error.
	rejected error
	// A gateway has said that it has ended, so nothing is left to roll back.
	isDecided bool
	// While it is open, why it cannot commit. Afterwards, why its commit failed.
	failure error
	// Closed when the commit that is under way returns.
	committing chan struct{}
	commitTS   Timestamp
	// Why no gateway could tell what became of its commit.
	doubt   string
	token   string
	resumed *pb.Resumed
	waited  *pb.Waited
}

// reader has the calls that a snapshot has too.
type reader struct{ t *Txn }

// Waited is a call's wait in line.
type Waited struct {
	For time.Duration
	Key string
	// Holder is the transaction that was in the way at first, as `leasehold locks` shows it.
	Holder, HolderName string
}

// Get reads without a lock. It returns nil only if there is no such row.
func (r reader) Get(ctx context.Context, key string) ([]byte, error) {
	values, err := r.BatchGet(ctx, []string{key})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// BatchGet returns one value for each key, in the order asked.
func (r reader) BatchGet(ctx context.Context, keys []string) ([][]byte, error) {
	answers, err := r.t.callInParts(ctx, keys, func(part [][]byte) *pb.Request {
		return &pb.Request{Call: &pb.Request_Get{Get: &pb.Get{Keys: part}}}
	})
	return valuesOf(answers...), err
}

// Scan returns the rows of a range, in key order.
func (r reader) Scan(ctx context.Context, keys Range) ([]Row, error) {
	scan, err := keys.scan()
	if err != nil {
		return nil, err
	}
	answer, err := r.t.call(ctx, &pb.Request{Call: &pb.Request_Scan{Scan: scan}})
	return rowsOf(answer.GetRows().GetRows()), err
}

// ScanIter is like Scan, but keeps only a page at a time. Range over it once: an error is its last item.
// Calls may be made between rows, and it shows no write that follows this call.
func (r reader) ScanIter(ctx context.Context, keys Range) iter.Seq2[Row, error] {
	t, mark := r.t, &pb.ScanMark{}
	scan, refusal := keys.scan()
	if refusal == nil {
		refusal = t.alone(func() error {
			t.scans++
			mark.Id, mark.Open = t.scans, scan
			t.writes = append(t.writes, &pb.Write{Scan: mark})
			return nil
		})
	}
	return func(yield func(Row, error) bool) {
		if refusal != nil {
			yield(Row{}, refusal)
			return
		}
		refusal = invalid("a scan can be read only once")
		isOpen := true
		defer func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			if isOpen {
				t.writes = append(t.writes, &pb.Write{Scan: &pb.ScanMark{Id: mark.Id}})
			}
		}()
		for isOpen {
			page, err := t.call(ctx, &pb.Request{Call: &pb.Request_NextPage{NextPage: mark.Id}})
			if err != nil {
				yield(Row{}, err)
				return
			}
			isOpen = page.GetRows().GetHasNextPage()
			for _, row := range rowsOf(page.GetRows().GetRows()) {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// Lock locks all the keys or none, and returns their values.
func (t *Txn) Lock(ctx context.Context, keys []string, options ...LockOption) ([][]byte, error) {
	expected := make([]Expect, len(keys))
	for index, key := range keys {
		expected[index] = Any(key)
	}
	return t.LockIf(ctx, expected, options...)
}

// LockIf is like Lock, but fails with [ErrUnexpected] as soon as a row is not as expected.
func (t *Txn) LockIf(ctx context.Context, expected []Expect, options ...LockOption) ([][]byte, error) {
	wait, err := t.waitOf(options)
	if err != nil {
		return nil, err
	}
	answer, err := t.lock(ctx, expected, &pb.Lock{WaitMs: &wait})
	return valuesOf(answer), err
}

// SkipLocked locks the first limit keys that nobody holds and that are as expected, without waiting.
func (t *Txn) SkipLocked(ctx context.Context, expected []Expect, limit int) ([]Row, error) {
	if limit < 0 {
		return nil, invalid("a limit cannot be %d", limit)
	}
	answer, err := t.lock(ctx, expected, &pb.Lock{SkipLocked: new(uint32(min(limit, math.MaxInt32)))})
	return rowsOf(answer.GetRows().GetRows()), err
}

// LockFirst locks the first group whose keys are all free and as expected, without waiting. It returns its index, or -1.
func (t *Txn) LockFirst(ctx context.Context, groups [][]Expect) (int, error) {
	lock := &pb.Lock{}
	for _, group := range groups {
		lock.GroupSizes = append(lock.GroupSizes, uint32(len(group)))
	}
	answer, err := t.lock(ctx, slices.Concat(groups...), lock)
	if rows := answer.GetRows(); rows != nil && rows.Group != nil {
		return int(*rows.Group), nil
	}
	return -1, err
}

// Unlock frees the keys and drops their writes. A resumed hold keeps its own until this detaches or commits.
func (t *Txn) Unlock(ctx context.Context, keys []string) error {
	_, err := t.callInParts(ctx, keys, func(part [][]byte) *pb.Request {
		return &pb.Request{Call: &pb.Request_Unlock{Unlock: &pb.Unlock{Keys: part}}}
	})
	return err
}

// Put buffers a write. It copies the value, and stores nil as an empty one.
func (t *Txn) Put(key string, value []byte, options ...PutOption) error {
	return t.write(putOf(key, value, options))
}

// Delete buffers a deletion.
func (t *Txn) Delete(key string) error {
	own, err := keyOf(key)
	return t.write(&pb.Write{Key: own}, err)
}

// Add adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero.
func (t *Txn) Add(key string, amount int64) error {
	own, err := keyOf(key)
	return t.write(&pb.Write{Key: own, Add: &amount}, err)
}

// Take reserves part of a counter under the lease, or fails with [ErrInsufficient]. The commit subtracts it.
func (t *Txn) Take(ctx context.Context, key string, amount int64, options ...LockOption) error {
	own, badKey := keyOf(key)
	wait, refusal := t.waitOf(options)
	if amount < 0 {
		refusal = invalid("a negative amount cannot be taken")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.admitWrite(cmp.Or(badKey, refusal)); err != nil {
		return err
	}
	t.isBusy = true
	_, err := t.ask(ctx, &pb.Request{Call: &pb.Request_Take{Take: &pb.Take{Key: own, Amount: uint64(amount), WaitMs: &wait}}})
	t.isBusy, t.hasWritten = false, t.hasWritten || err == nil
	return err
}

// StartTS is the timestamp of all that the transaction reads. A lock call may move it up.
func (t *Txn) StartTS(ctx context.Context) (Timestamp, error) {
	answer, err := t.call(ctx, &pb.Request{Call: &pb.Request_StartTs{}})
	return Timestamp(answer.GetStartTs()), err
}

// Token is a name under which any client can ask for the outcome. It costs a round trip unless a key is locked.
func (t *Txn) Token(ctx context.Context) (string, error) {
	if token := t.knownToken(); token != "" {
		return token, nil
	}
	_, err := t.call(ctx, &pb.Request{Call: &pb.Request_Token{}})
	return t.knownToken(), err
}

// LeaseLost says that the lease is lost or in doubt, so do not charge the card. It turns true before anybody else
// can get the locks, short of an operator's abort. It is advice: the commit is what counts.
func (t *Txn) LeaseLost() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checkOpen() != nil || t.link.review() <= 0
}

// Waited says how long the last call stood in line, and for whom, if it did.
func (t *Txn) Waited() (Waited, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holder := t.waited.GetHolder()
	return Waited{duration(t.waited.GetMs()), string(t.waited.GetKey()), holder.GetTransaction(), holder.GetName()}, holder != nil
}

// NextHandle is what Detach will return for a resumed hold. If that fails, either this works or the old handle.
func (t *Txn) NextHandle() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.resumed.GetNextHandle()
}

func (t *Txn) knownToken() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.token
}

func (t *Txn) write(write *pb.Write, refusal error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if refusal = t.admitWrite(refusal); refusal == nil {
		t.writes, t.hasWritten = append(t.writes, write), true
	}
	return refusal
}

// admitWrite needs Txn.mu held. It returns why a write or a take cannot be sent, and then fails the commit too.
func (t *Txn) admitWrite(refusal error) error {
	if refusal = cmp.Or(refusal, t.checkReady()); refusal != nil && t.rejected == nil {
		t.rejected = invalid("a write was rejected, so the transaction cannot commit: %s", strings.TrimPrefix(refusal.Error(), "leasehold: "))
	}
	return refusal
}

func (t *Txn) waitOf(options []LockOption) (uint32, error) {
	if len(options) == 0 {
		return t.link.job.lockWaitMs, nil
	}
	return millis("a wait", options[len(options)-1].wait, 0)
}

func (t *Txn) lock(ctx context.Context, expected []Expect, lock *pb.Lock) (_ *pb.Response, err error) {
	if lock.Keys, err = convert(expected, Expect.lockKey); err != nil {
		return nil, err
	}
	return t.call(ctx, &pb.Request{Call: &pb.Request_Lock{Lock: lock}})
}

func (t *Txn) callInParts(ctx context.Context, keys []string, callOf func([][]byte) *pb.Request) (answers []*pb.Response, _ error) {
	own, err := convert(keys, keyOf)
	if err != nil {
		return nil, err
	}
	err = t.alone(func() error {
		for _, part := range inParts(own, callBytes, func(key []byte) int { return len(key) }) {
			answer, err := t.ask(ctx, callOf(part))
			if err != nil {
				// Earlier parts have dropped their writes, or count as read, so that a resumer could write them unseen.
				if len(answers) > 0 && (answers[0].GetRows() == nil || t.resumed != nil) {
					t.fail(err)
				}
				answers = nil
				return err
			}
			answers = append(answers, answer)
		}
		return nil
	})
	return answers, err
}

func (t *Txn) call(ctx context.Context, request *pb.Request) (answer *pb.Response, err error) {
	err = t.alone(func() error {
		answer, err = t.ask(ctx, request)
		return err
	})
	return answer, err
}

// alone does not queue calls: a lock call on another goroutine could then fail without stopping the commit.
func (t *Txn) alone(calls func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.checkReady(); err != nil {
		return err
	}
	t.isBusy = true
	defer func() { t.isBusy = false }()
	return calls()
}
