package leasehold

// Invariant: no handle and no time left is returned for a hold that may have run out while the answer was on its way.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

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
		if err = cmp.Or(t.getToken(ctx), t.checkWanted(ctx), t.rejected); err != nil {
			return err
		}
		if len(rows) > 0 {
			// A gateway that would drop the rows fails at this.
			t.writes = append(t.writes, &pb.Write{Scan: &pb.ScanMark{Id: math.MaxUint32}})
			request.After = lastCommit.Load()
		}
		if len(rows) > 0 && t.resumed == nil {
			handle, err = t.publish(ctx, request)
		} else {
			handle, err = t.detach(ctx, request)
		}
		return err
	})
	return handle, err
}

func (t *Txn) detach(ctx context.Context, request *pb.Request) (string, error) {
	began := time.Now()
	answer, err := t.exchange(ctx, request)
	if err != nil || Kind(refusalOf(answer).GetKind()) == ErrUnavailable {
		if late, _ := t.finish(ctx, &pb.FinishRequest{Call: &pb.FinishRequest_Detach{}}); late.GetHandle() != "" {
			answer, err = late, nil
		}
	}
	if err = cmp.Or(err, t.check(answer)); err != nil {
		return "", err
	}
	if err := t.confirm(ctx, answer, began); err != nil {
		t.fail(err)
		return "", err
	}
	// A rollback that crossed the answer ends a first hold.
	if t.state != open && t.resumed == nil {
		return "", t.checkOpen()
	}
	t.close(detached, nil)
	return answer.GetHandle(), nil
}

// publish is a first detach with rows.
func (t *Txn) publish(ctx context.Context, request *pb.Request) (string, error) {
	began := time.Now()
	t.state = mayBeFound
	answer, err := t.exchange(ctx, request)
	if answer.GetHandle() != "" {
		noteCommit(answer.PublishedBy)
		if err = t.confirm(ctx, answer, began); errors.Is(err, ErrRolledBack) {
			t.close(rolledBack, err)
			return "", err
		}
	}
	switch kind := Kind(answer.GetError().GetKind()); {
	case err != nil || kind == ErrUnknown:
		t.doubt = " (" + cmp.Or(t.failure, err, errorOf(answer.GetError())).Error() + ")"
		t.close(mayBeFound, nil)
		return "", t.checkOpen()
	case answer.GetHandle() != "" || kind == ErrCommitted:
		t.close(detached, nil)
	default:
		if t.state = open; len(t.givenUpBy) > 0 {
			t.giveBack()
		}
	}
	return answer.GetHandle(), t.check(answer)
}

// confirm starts the ttl again if half of the hold's time may have gone.
func (t *Txn) confirm(ctx context.Context, answer *pb.Response, began time.Time) error {
	if until(began.Add(duration(answer.GetLeftMs())/2)) > 0 {
		return nil
	}
	err := t.insist(ctx, func(ctx context.Context) error {
		_, err := extend(ctx, t.link.pool, &pb.ExtendHoldRequest{Handle: answer.GetHandle(), TtlMs: 1, Restarts: true})
		return err
	})
	// Somebody has found it, or had its handle beforehand.
	if errors.Is(err, ErrCommitted) || errors.Is(err, ErrReplaced) {
		return nil
	}
	return err
}

// extend returns the time that is sure to be left. If that is under half of what the answer says, it asks once more.
func extend(ctx context.Context, p *pool, request *pb.ExtendHoldRequest) (time.Duration, error) {
	for _, isLast := range []bool{false, true} {
		began := time.Now()
		answer, err := ask(ctx, p, request, (*connection).ExtendHold, errorIn)
		if err != nil {
			return 0, err
		}
		said := duration(answer.LeftMs)
		if left := until(began.Add(said)); left > said/2 || (isLast && left > 0) {
			return left, nil
		}
	}
	return 0, transient(ErrUnavailable, "the gateway's answers take longer than the hold has left")
}
