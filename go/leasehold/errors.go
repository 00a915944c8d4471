package leasehold

import (
	"errors"
	"fmt"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// Kind is a way in which a call can fail. Test for one with [errors.Is].
type Kind string

func (k Kind) Error() string { return string(k) }

// The kinds of an [Error].
const (
	ErrInvalid        Kind = "invalid"         // The request breaks a limit or makes no sense.
	ErrLocked         Kind = "locked"          // A lock call that would not wait met another holder.
	ErrLockTimeout    Kind = "lock_timeout"    // The wait for a lock timed out.
	ErrUnexpected     Kind = "unexpected"      // A row is not what the lock call expected.
	ErrInsufficient   Kind = "insufficient"    // A counter has too little left.
	ErrConflict       Kind = "conflict"        // A row changed after a start timestamp that cannot move.
	ErrDeadlock       Kind = "deadlock"        // The lock call was part of a cycle. Earlier locks are kept.
	ErrRolledBack     Kind = "rolled_back"     // The transaction can never commit.
	ErrExpired        Kind = "expired"         // The lease, MaxHold or a hold's time ran out. It is also ErrRolledBack.
	ErrOverloaded     Kind = "overloaded"      // The store refuses new work.
	ErrDiskFull       Kind = "disk_full"       // Most of a shard's disks are full.
	ErrUnavailable    Kind = "unavailable"     // A gateway or a shard did not answer.
	ErrTooOld         Kind = "too_old"         // The timestamp or outcome is older than the history that is kept.
	ErrDamaged        Kind = "damaged"         // A row is damaged on every replica that answers.
	ErrForbidden      Kind = "forbidden"       // The certificate does not allow the call.
	ErrIncompatible   Kind = "incompatible"    // The nodes are of another cluster or version than the gateway.
	ErrDetached       Kind = "detached"        // Only its handle can go on with the transaction.
	ErrAlreadyResumed Kind = "already_resumed" // Another resumer has the hold, and may give it back.
	ErrCommitted      Kind = "committed"       // The hold has committed.
	ErrReplaced       Kind = "replaced"        // The hold has been detached again, under a new handle.
	ErrUnknown        Kind = "unknown"         // A commit, or a detach that publishes, may have happened. See Error.Token.
)

// Error is any failure but that of a context or of your own work. Get at it with [errors.As].
type Error struct {
	Kind    Kind
	Message string
	// Transient means that running the transaction again is safe, and may well succeed.
	Transient bool
	// Keys are the rows at fault, if any.
	Keys []string
	// Holder is the transaction that was in the way, as `leasehold locks` shows it.
	Holder, HolderName string
	// Token names the transaction of an ErrUnknown.
	Token string

	retry *pb.Retry
	cause error
}

func (e *Error) Error() string { return "leasehold: " + e.Message }

func (e *Error) Unwrap() error { return e.cause }

// Is matches its [Kind].
func (e *Error) Is(target error) bool {
	return target == e.Kind || (target == ErrRolledBack && e.Kind == ErrExpired)
}

// IsTransient says whether running the transaction again is safe, and may well succeed.
func IsTransient(err error) bool {
	own, ok := errors.AsType[*Error](err)
	return ok && own.Transient
}

var errClosed = lasting(ErrInvalid, "the client is closed")

func lasting(kind Kind, format string, args ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

func transient(kind Kind, format string, args ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, args...), Transient: true}
}

func invalid(format string, args ...any) error { return lasting(ErrInvalid, format, args...) }

// final returns an error that invites no retry. It changes a copy, since goroutines may share the original.
func final(err error) error {
	own, ok := errors.AsType[*Error](err)
	if !ok || !own.Transient {
		return err
	}
	copied := *own
	copied.Transient, copied.cause = false, err
	return &copied
}

func errorOf(given *pb.Error) error {
	if given == nil {
		return nil
	}
	err := &Error{Kind: Kind(given.Kind), Message: given.Message, Transient: given.Transient, retry: given.Retry}
	err.Holder, err.HolderName = given.Holder.GetTransaction(), given.Holder.GetName()
	for _, key := range given.Keys {
		err.Keys = append(err.Keys, string(key))
	}
	return err
}

func errorIn[Answer interface{ GetError() *pb.Error }](answer Answer) error {
	return errorOf(answer.GetError())
}

// mayBeTheGateways says whether another gateway may do better. The nodes may refuse one's certificate or version.
func mayBeTheGateways(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrForbidden) || errors.Is(err, ErrIncompatible)
}
