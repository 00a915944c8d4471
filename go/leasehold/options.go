package leasehold

import (
	"math"
	"time"
	"unicode/utf8"

	pb "leasehold.example/leasehold.git/go/leaseholdv1"
)

// Option is a setting of a transaction. Given to [Open], it is the default for all the client's transactions.
type Option func(*settings) error

// ClientOption is an [Option], [Timeout] or [TLS].
type ClientOption interface{ apply(*settings) error }

type clientOnly func(*settings) error

func (o Option) apply(s *settings) error     { return o(s) }
func (o clientOnly) apply(s *settings) error { return o(s) }

type settings struct {
	name, traceparent, tls string
	leaseMs, lockWaitMs    uint32
	maxHoldMs              *uint64
	pinned, serializable   bool
	attempts               int
	timeout                time.Duration
}

// Name is what operators see beside the locks.
func Name(name string) Option {
	return func(s *settings) error { s.name = name; return checkText("a name", name) }
}

// Lease is how long locks outlive this process's last sign of life. The default is 5 s.
func Lease(length time.Duration) Option {
	return func(s *settings) (err error) { s.leaseMs, err = millis("a lease", length, 1); return err }
}

// LockWait is how long a lock call waits in line. The default is 30 s.
func LockWait(length time.Duration) Option {
	return func(s *settings) (err error) { s.lockWaitMs, err = millis("a wait", length, 0); return err }
}

// MaxHold rolls a transaction back this long after its first lock request, however alive it is.
func MaxHold(length time.Duration) Option {
	return func(s *settings) error {
		ms, err := millis("MaxHold", length, 0)
		s.maxHoldMs = new(uint64(ms))
		return err
	}
}

// Pinned keeps the start timestamp from moving.
func Pinned() Option { return func(s *settings) error { s.pinned = true; return nil } }

// Serializable makes the commit fail as [ErrConflict] if what the transaction has read or scanned has changed.
func Serializable() Option { return func(s *settings) error { s.serializable = true; return nil } }

// onlyReads is for the client's own views of one timestamp, which need no check of their reads.
func onlyReads(s *settings) error { s.serializable = false; return nil }

// Traceparent is the W3C parent under which the gateway exports the transaction's spans. A malformed one is ignored.
func Traceparent(header string) Option {
	return func(s *settings) error {
		if utf8.ValidString(header) {
			s.traceparent = header
		}
		return nil
	}
}

// Attempts is how often [Client.Run] tries at most. The default is 10.
func Attempts(count int) Option {
	return func(s *settings) error {
		if s.attempts = count; count < 1 {
			return invalid("there must be at least one attempt, not %d", count)
		}
		return nil
	}
}

// Timeout is how long a call waits on silent gateways, and how long a lost commit is asked after. The default is 10 s.
func Timeout(length time.Duration) ClientOption {
	return clientOnly(func(s *settings) error {
		ms, err := millis("a timeout", length, 1)
		s.timeout = duration(ms)
		return err
	})
}

// TLS names a client folder from `leasehold certs`, which is read again every second. The default is LEASEHOLD_TLS.
func TLS(folder string) ClientOption {
	return clientOnly(func(s *settings) error {
		if folder != "" {
			s.tls = folder
		}
		return nil
	})
}

// LockOption is an option of a call that may wait for a lock.
type LockOption struct{ wait time.Duration }

// Wait is how long to wait while another holds a row, in place of [LockWait]. Zero does not wait.
func Wait(length time.Duration) LockOption { return LockOption{length} }

// PutOption is an option of a write.
type PutOption struct{ ttl time.Duration }

// TTL deletes the row this long after the commit, unless it is written again.
func TTL(length time.Duration) PutOption { return PutOption{length} }

func (s *settings) options(runID uint64) *pb.Options {
	return &pb.Options{
		Name: s.name, LeaseMs: s.leaseMs, LockWaitMs: &s.lockWaitMs, MaxHoldMs: s.maxHoldMs, Pinned: s.pinned,
		Serializable: s.serializable, Traceparent: s.traceparent, RunId: &runID,
		PingMs: new(uint32(s.timeout.Milliseconds() / 4)),
		// Nothing is sent ahead of an answer.
		CommitDespiteErrors: true,
		TakesSplitValues:    true,
	}
}

// millis rounds up, so that a short time does not become zero, which often means a default.
func millis(what string, length, least time.Duration) (uint32, error) {
	if length < least {
		return 0, invalid("%s cannot be %v", what, length)
	}
	return uint32(min(roundUp(length), math.MaxUint32)), nil
}

func roundUp(length time.Duration) uint64 {
	return (uint64(length) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
}

func duration[T uint32 | uint64](ms T) time.Duration { return time.Duration(ms) * time.Millisecond }

// checkText refuses what protobuf would refuse only once the call is under way.
func checkText(what, text string) error {
	if !utf8.ValidString(text) {
		return invalid("%s must be UTF-8, and %q is not", what, text)
	}
	return nil
}
