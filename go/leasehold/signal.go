package leasehold

// The contexts of WhileHeld.
//
// Invariant: they have ended before this client gives the locks up, and before it echoes a ping that takes the lease back.
// Only a lease that runs out is left to a timer.

import (
	"context"
	"errors"
	"time"
)

// lead is how late that timer may be.
const lead = 50 * time.Millisecond

// A signal is the cause of such a context.
type signal struct {
	error
	of *link
}

func (s signal) Unwrap() error { return s.error }

// WhileHeld returns a context that ends before anybody else can get the locks, short of an operator's abort.
// Its cause is then a transient [ErrExpired], or for a resumer [ErrUnavailable], since the hold may still be bought.
//
// You may commit or detach under it. It ends when that has, with [context.Canceled] as its cause.
func (t *Txn) WhileHeld(ctx context.Context) (context.Context, context.CancelFunc) {
	held, cancel := context.WithCancelCause(ctx)
	l := &t.link
	l.mu.Lock()
	if l.listeners == nil {
		l.listeners = map[context.Context]context.CancelCauseFunc{}
	}
	l.listeners[held] = cancel
	l.mu.Unlock()
	left := l.review()
	go func() {
		// No timer counts the time for which the machine is suspended.
		for sleep(held, min(left, tick)) == nil {
			left = l.review()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.listeners, held)
	}()
	return held, func() { cancel(nil) }
}

// review returns for how long the locks are proven to last, and ends the contexts if that time is over.
// It is unbounded until the transaction may have a lock.
func (l *link) review() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	left, last := maxLease, l.stream.lastMessage()
	if l.isGivenUp {
		left = 0
	} else if l.wasAnswered {
		left = l.stream.leaseLeft() - lead
	}
	if left > 0 || len(l.listeners) == 0 {
		return left
	}
	cause := signal{transient(ErrExpired, "the lease is lost or in doubt"), l}
	if l.isCommitting || last.GetHandle() != "" {
		cause.error = context.Canceled
	} else if l.isResumer {
		cause.error = transient(ErrUnavailable, "the lease is lost or in doubt, but the hold may still be there: resume it again")
	}
	for _, cancel := range l.listeners {
		cancel(cause)
	}
	return left
}

// hasUsedMaxHold says whether the signal may have come for MaxHold. It comes too early for the verdict to name that.
func (l *link) hasUsedMaxHold() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.job.maxHoldMs != nil && !l.firstLockAt.IsZero() && time.Since(l.firstLockAt)+2*lead >= duration(*l.job.maxHoldMs)
}

// giveUp must come before every message that frees the locks.
func (l *link) giveUp() {
	l.mu.Lock()
	l.isGivenUp = true
	l.mu.Unlock()
	l.review()
}

// hasEnded says whether it is this link's signal that has ended ctx.
func (l *link) hasEnded(ctx context.Context) bool {
	cause, ok := errors.AsType[signal](context.Cause(ctx))
	return ok && cause.of == l
}

// errOf is ctx.Err, or else this link's signal, after which Run tries again.
func (l *link) errOf(ctx context.Context) error {
	if err := ctx.Err(); err == nil || !l.hasEnded(ctx) {
		return err
	}
	return context.Cause(ctx)
}
