package leasehold

// How a transaction's calls go out, and how it ends. Here every method that is not exported needs Txn.mu held.
//
// Invariant: from when a commit is sent until its outcome is known, every error is ErrUnknown. So a context's error
// means that the transaction has not committed.
//
// Invariant: no commit or detach that changes anything is sent without a token, with which any gateway can Finish it.

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// A transaction is open until it is committed or given up, even if it has failed.
type state int

const (
	open state = iota
	inDoubt
	// A first detach that publishes has been sent. Somebody may buy that hold, so nothing here ends it.
	mayBeFound
	committed
	detached
	rolledBack
)

func (s state) isUnknown() bool { return s == inDoubt || s == mayBeFound }

// lastCommit is the highest that the process has been told of, through any client and gateway.
var lastCommit atomic.Uint64

func noteCommit(timestamp uint64) {
	for last := lastCommit.Load(); last < timestamp && !lastCommit.CompareAndSwap(last, timestamp); {
		last = lastCommit.Load()
	}
}

// Commit returns the commit timestamp, or zero if there was nothing to commit. The end of the work calls it.
//
// If ctx ends after the commit was sent, it takes up to a second to find out what became of that, and fails as
// [ErrUnknown] if it cannot. A second call returns the first one's result, and asks again if that was ErrUnknown.
func (t *Txn) Commit(ctx context.Context) (Timestamp, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.commit(ctx)
}

// Rollback frees the locks. It does not undo a commit. Unless the work's own goroutine calls it or GiveBack, its block fails.
// It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
func (t *Txn) Rollback(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.giveUp(); t.resumed == nil {
		t.giveBack()
		return nil
	}
	if t.state == inDoubt {
		t.awaitCommit()
	}
	switch {
	case t.state == committed:
		return lasting(ErrCommitted, "the hold has committed")
	case t.state == detached:
		return t.checkOpen()
	case t.state != open || !t.end(&pb.Request{Call: &pb.Request_Rollback{}}):
		if err := t.finishRollback(ctx); err != nil {
			return err
		}
	}
	t.resumed = nil
	return nil
}

// GiveBack leaves a resumed hold as it was detached, and rolls any other transaction back.
func (t *Txn) GiveBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.giveUp()
	t.giveBack()
}

// giveUp notes who has asked for that.
func (t *Txn) giveUp() { t.givenUpBy = append(t.givenUpBy, goroutine()) }

func (t *Txn) isGivenUpByAnother() bool {
	return slices.ContainsFunc(t.givenUpBy, func(one string) bool { return one != goroutine() })
}

// goroutine names the caller's. Only a traceback does that, which is too slow to take for every transaction.
func goroutine() string {
	var traceback [32]byte
	return strings.Fields(string(traceback[:runtime.Stack(traceback[:], false)]))[1]
}

// complete ends well only if the transaction has committed or detached, or the work itself has given it up.
func (t *Txn) complete() (err error) {
	isGivenUp := len(t.givenUpBy) > 0 && t.state == rolledBack
	switch {
	case t.state == detached, isGivenUp && slices.Contains(t.givenUpBy, goroutine()):
	case isGivenUp && t.resumed != nil:
		err = transient(ErrUnavailable, "another goroutine has given the hold up, but it may still be there: resume it again")
	case isGivenUp:
		err = lasting(ErrRolledBack, "another goroutine has rolled the transaction back")
	default:
		_, err = t.commit(t.block)
	}
	return err
}

func (t *Txn) commit(ctx context.Context) (Timestamp, error) {
	if t.committing != nil {
		t.awaitCommit()
	} else {
		t.committing = make(chan struct{})
		if t.state == open {
			t.sendCommit(ctx)
		}
		if t.state == inDoubt {
			answer, err := t.finish(ctx, &pb.FinishRequest{Call: &pb.FinishRequest_Commit{}})
			if t.conclude(answer); err != nil {
				t.doubt = " (" + err.Error() + ")"
			}
		}
		close(t.committing)
		t.committing = nil
	}
	switch {
	case t.state == committed:
		return t.commitTS, nil
	case t.state == rolledBack && t.failure != nil:
		return 0, t.failure
	}
	return 0, t.checkOpen()
}

func (t *Txn) awaitCommit() {
	if committing := t.committing; committing != nil {
		t.mu.Unlock()
		defer t.mu.Lock()
		<-committing
	}
}

func (t *Txn) sendCommit(ctx context.Context) {
	commit := &pb.Request{Call: &pb.Request_Commit{}}
	err, isEmpty := cmp.Or(t.checkReady(), t.link.errOf(ctx), t.rejected), !t.hasWritten && t.token == ""
	if err == nil {
		t.isBusy = true
		if !isEmpty {
			err = t.getToken(ctx)
		} else if t.link.job.serializable {
			// That only checks its reads, so a lost answer leaves nothing in doubt.
			_, err = t.ask(ctx, commit)
		}
		t.isBusy, err = false, cmp.Or(err, t.checkOpen(), t.rejected)
	}
	switch {
	case err != nil:
		t.giveBack()
		t.close(rolledBack, err)
	case isEmpty:
		t.close(committed, nil)
	default:
		t.state, commit.After = inDoubt, lastCommit.Load()
		answer, _ := t.exchange(ctx, commit)
		t.conclude(answer)
		t.link.close()
	}
}

// conclude takes the answer to its commit, if there is one.
func (t *Txn) conclude(answer *pb.Response) {
	if done := answer.GetCommitted(); done != nil {
		noteCommit(done.Timestamp)
		t.commitTS = Timestamp(done.Timestamp)
		t.close(committed, nil)
	} else if refusal := refusalOf(answer); refusal != nil && Kind(refusal.Kind) != ErrUnknown {
		t.close(rolledBack, cmp.Or(t.failure, errorOf(refusal)))
	}
}

func (t *Txn) getToken(ctx context.Context) (err error) {
	if t.token == "" {
		_, err = t.ask(ctx, &pb.Request{Call: &pb.Request_Token{}})
	}
	return err
}

// giveBack waits only for a moment, and then leaves it to the background, and in the end to the lease.
func (t *Txn) giveBack() {
	if t.state != open || t.end(&pb.Request{Call: &pb.Request_GiveBack{}}) || t.token == "" || t.isDecided {
		return
	}
	request := &pb.FinishRequest{Token: t.token, Resumed: t.resumed, Call: &pb.FinishRequest_GiveBack{}}
	t.mu.Unlock()
	defer t.mu.Lock()
	done, limit := make(chan struct{}), countDown(t.haste())
	go func() {
		_, _ = ask(context.Background(), t.link.pool, request, (*connection).Finish, nil)
		close(done)
	}()
	receive(context.Background(), done, &limit)
}

// end says whether its own stream has soon done that.
func (t *Txn) end(request *pb.Request) (isDone bool) {
	mayAsk := !t.isBusy && t.failure == nil && t.token != "" && !t.isDecided
	t.state, t.failure = rolledBack, nil
	t.link.giveUp()
	if mayAsk {
		t.mu.Unlock()
		answer, _ := t.link.exchange(context.Background(), []*pb.Request{request}, t.haste())
		t.mu.Lock()
		isDone = answer.GetDone() != nil
		t.isDecided = isDone
	}
	t.link.close()
	return isDone
}

// haste is how long a rollback waits for its own gateway, and then for the others.
func (t *Txn) haste() time.Duration { return min(t.link.pool.timeout/2, time.Second) }

func (t *Txn) finishRollback(ctx context.Context) error {
	answer, err := t.finish(ctx, &pb.FinishRequest{Call: &pb.FinishRequest_Rollback{}})
	own, _ := errors.AsType[*Error](err)
	switch {
	case err != nil && t.state == inDoubt:
		return t.checkOpen()
	case errors.Is(err, ErrUnavailable):
		return &Error{Kind: ErrUnavailable, Message: "the hold may not have ended: " + own.Message, Transient: own.Transient}
	case Kind(answer.GetError().GetKind()) == ErrDetached:
		t.close(detached, nil)
	case answer.GetDone() != nil && t.state == inDoubt:
		t.close(rolledBack, lasting(ErrRolledBack, "the hold has been rolled back"))
	}
	return cmp.Or(err, t.check(answer))
}

// finish returns what a call gets, or has got unheard.
func (t *Txn) finish(ctx context.Context, request *pb.FinishRequest) (answer *pb.Response, _ error) {
	request.Token, request.Resumed = t.token, t.resumed
	t.link.giveUp()
	err := t.insist(ctx, func(ctx context.Context) (err error) {
		answer, err = ask(ctx, t.link.pool, request, (*connection).Finish, nil)
		return err
	})
	return answer, err
}

// insist lets a question about the outcome go on for a moment after either context has ended. It needs no lease.
func (t *Txn) insist(ctx context.Context, question func(context.Context) error) error {
	t.mu.Unlock()
	defer t.mu.Lock()
	if t.link.hasEnded(ctx) {
		ctx = context.WithoutCancel(ctx)
	}
	either, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.block, cancel)()
	later, stop := outlast(either, time.Second)
	defer stop()
	err := question(later)
	if errors.Is(err, context.Canceled) {
		err = transient(ErrUnavailable, "no gateway had answered when the context ended")
	}
	return err
}

func (t *Txn) ask(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if err := t.checkWanted(ctx); err != nil {
		return nil, err
	}
	answer, err := t.exchange(ctx, request)
	if err = cmp.Or(err, t.check(answer)); err != nil {
		return nil, err
	}
	return answer, nil
}

// exchange sends a call with the buffered writes.
func (t *Txn) exchange(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	messages := messagesOf(t.writes, request)
	t.writes = nil
	t.mu.Unlock()
	stop := context.AfterFunc(ctx, func() { t.interrupt(ctx) })
	answer, err := t.link.exchange(ctx, messages, t.link.pool.timeout)
	stop()
	t.mu.Lock()
	switch {
	case err == nil:
		t.token, t.waited = cmp.Or(answer.Token, t.token), answer.Waited
		t.resumed = cmp.Or(t.resumed, answer.GetResumed())
		// A gateway that has had no room for a message hears no more of its stream, and keeps the locks.
		t.isDecided = t.isDecided || (answer.GetEnded() != nil && Kind(answer.GetEnded().Kind) != ErrOverloaded)
		return answer, nil
	case t.state.isUnknown():
		return nil, err
	case t.state == rolledBack && t.resumed == nil:
		// A resumer would take this error for its hold's end.
		return nil, lasting(ErrRolledBack, "the transaction was ended during this call")
	}
	t.fail(err)
	return nil, t.checkOpen()
}

func (t *Txn) check(answer *pb.Response) error {
	err := errorOf(refusalOf(answer))
	if ended := answer.GetEnded(); ended != nil {
		// This client sends no empty key, but a gateway of 0.4 takes a scan's mark for one.
		if Kind(ended.Kind) == ErrInvalid && strings.Contains(ended.Message, "key must not be empty") {
			err = lasting(ErrIncompatible, "the gateway is too old for this call: upgrade the gateways first")
		}
		t.fail(err)
	}
	return err
}

func (t *Txn) checkWanted(ctx context.Context) error {
	if err := t.link.errOf(ctx); err != nil {
		t.fail(err)
	}
	return t.checkOpen()
}

func (t *Txn) checkReady() error {
	if err := t.checkOpen(); err != nil || !t.isBusy {
		return err
	}
	return invalid("a transaction takes one call at a time")
}

func (t *Txn) checkOpen() error {
	switch t.state {
	case open:
		// The context's own word comes on another goroutine, which may be too late to stop a commit.
		if err := t.block.Err(); err != nil {
			t.fail(err)
		}
		return t.failure
	case inDoubt, mayBeFound:
		err := lasting(ErrUnknown, "the outcome is unknown%s; ask for the outcome of %s", t.doubt, t.token)
		err.Token = t.token
		return err
	case detached:
		return lasting(ErrDetached, "the transaction has been detached, and only its handle can resume it")
	case committed:
		return invalid("the transaction has ended: it has committed")
	}
	return invalid("the transaction has ended")
}

// interrupt takes the end of a context, without Txn.mu held.
func (t *Txn) interrupt(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.link.hasEnded(ctx) && t.link.current().hasEnded():
		// The signal only passes on what the call is about to learn.
	case t.link.hasEnded(ctx) && t.state.isUnknown():
		t.link.close()
	default:
		t.fail(t.link.errOf(ctx))
	}
}

// fail breaks the stream. A commit or a detach that is under way then asks what became of it.
func (t *Txn) fail(cause error) {
	if t.state == open || t.state.isUnknown() {
		t.failure = cmp.Or(t.failure, cause)
		t.link.close()
	}
}

func (t *Txn) close(ended state, failure error) {
	t.state, t.failure = ended, failure
	t.link.close()
}
