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

// Detach keeps the locks and the writes for ttl, with no process to renew them, and returns the handle to resume.
// It first locks the rows that are written, and fails as a commit would. What it accepts can commit.
//
// Everybody sees the rows to publish for as long as the hold has their keys, which must have no committed row.
// Others can find such a hold, so its first detach is not rolled back if it gets no answer, but fails as [ErrUnknown].
func (t *Txn) Detach(ctx context.Context, ttl time.Duration, publish ...Row) (handle string, _ error) {
	ms, badTTL := millis("a ttl", ttl, 0)
	rows, err := publishedOf(publish)
	if err = cmp.Or(badTTL, err); err != nil {
		return "", err
	}
	request := &pb.Request{Call: &pb.Request_Detach{Detach: &pb.Detach{TtlMs: ms, Publish: rows}}}
	err = t.alone(func() (err error) {
		if err = cmp.Or(t.getToken(ctx), t.checkWanted(ctx)); err != nil {
			return err
		}
		if len(rows) > 0 && t.resumed == nil {
			handle, err = t.publish(ctx, request)
			return err
		}
		answer, err := t.exchange(ctx, request)
		if err != nil || Kind(refusalOf(answer).GetKind()) == ErrUnavailable {
			if late, _ := t.finish(ctx, &pb.FinishRequest{Call: &pb.FinishRequest_Detach{}}); late.GetHandle() != "" {
				answer, err = late, nil
			}
		}
		if err = cmp.Or(err, t.check(answer)); err != nil {
			return err
		}
		// A rollback that crossed the answer ends a first hold.
		if t.state != open && t.resumed == nil {
			return t.checkOpen()
		}
		t.close(detached, nil)
		handle = answer.GetHandle()
		return nil
	})
	return handle, err
}

func (t *Txn) publish(ctx context.Context, detach *pb.Request) (string, error) {
	t.state = mayBeFound
	answer, err := t.exchange(ctx, detach)
	switch kind := Kind(answer.GetError().GetKind()); {
	case err != nil || kind == ErrUnknown:
		t.doubt = " (" + cmp.Or(t.failure, err, errorOf(answer.GetError())).Error() + ")"
		t.close(mayBeFound, nil)
		return "", t.checkOpen()
	case answer.GetHandle() != "" || kind == ErrCommitted:
		t.close(detached, nil)
	default:
		if t.state = open; t.isGivenUp {
			t.giveBack()
		}
	}
	return answer.GetHandle(), t.check(answer)
}

// Rollback frees the locks. It does not undo a commit.
// It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
func (t *Txn) Rollback(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isGivenUp = true; t.resumed == nil {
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
	t.isGivenUp = true
	t.giveBack()
}

// complete ends well only if the transaction has committed or detached, or the application has given it up.
func (t *Txn) complete() (err error) {
	if t.state.isUnknown() || (t.state != detached && !t.isGivenUp) {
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
	err, isEmpty := cmp.Or(t.checkReady(), ctx.Err()), !t.hasWritten && t.token == ""
	if err == nil {
		t.isBusy = true
		if !isEmpty {
			err = t.getToken(ctx)
		} else if t.link.job.serializable {
			// That only checks its reads, so a lost answer leaves nothing in doubt.
			_, err = t.ask(ctx, commit)
		}
		t.isBusy, err = false, cmp.Or(err, t.checkOpen())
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

// finish returns what a call gets, or has got unheard. It goes on for a moment after either context has ended.
func (t *Txn) finish(ctx context.Context, request *pb.FinishRequest) (*pb.Response, error) {
	request.Token, request.Resumed = t.token, t.resumed
	t.mu.Unlock()
	defer t.mu.Lock()
	either, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.block, cancel)()
	later, stop := outlast(either, time.Second)
	defer stop()
	answer, err := ask(later, t.link.pool, request, (*connection).Finish, nil)
	if errors.Is(err, context.Canceled) {
		err = transient(ErrUnavailable, "no gateway had answered when the context ended")
	}
	return answer, err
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
	stop := context.AfterFunc(ctx, func() { t.interrupt(ctx.Err()) })
	answer, err := t.link.exchange(ctx, messages, t.link.pool.timeout)
	stop()
	t.mu.Lock()
	switch {
	case err == nil:
		t.token, t.waited = cmp.Or(answer.Token, t.token), answer.Waited
		t.resumed, t.isDecided = cmp.Or(t.resumed, answer.GetResumed()), t.isDecided || answer.GetEnded() != nil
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
	if answer.GetEnded() != nil {
		t.fail(err)
	}
	return err
}

func (t *Txn) checkWanted(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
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

// interrupt is fail for those that do not hold Txn.mu.
func (t *Txn) interrupt(cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fail(cause)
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
