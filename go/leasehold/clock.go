package leasehold

// There are two clocks. A lease runs on while this process is paused, but a gateway's silence does not.

import (
	"context"
	"time"
)

const tick = 100 * time.Millisecond

// until counts suspended time too, which only the wall clock shows. A step of that can only make a lease look shorter.
func until(end time.Time) time.Duration {
	now := time.Now()
	return min(end.Sub(now), end.Round(0).Sub(now.Round(0)))
}

// A countdown runs only while it is looked at every tick, so it stands still while the process does.
// A plain timer would fire ahead of the answers that have waited in a socket meanwhile.
type countdown struct {
	rest   time.Duration
	looked time.Time
}

func countDown(from time.Duration) countdown { return countdown{from, time.Now()} }

func (c *countdown) left() time.Duration {
	now := time.Now()
	c.rest -= min(now.Sub(c.looked), 2*tick)
	c.looked = now
	return c.rest
}

// receive waits for a value until the context ends, or patience does. The wait counts against the others too.
func receive[T any](ctx context.Context, from <-chan T, patience *countdown, others ...*countdown) (value T, ok bool) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for left := patience.left(); left > 0 && ctx.Err() == nil; left = patience.left() {
		for _, other := range others {
			other.left()
		}
		timer.Reset(min(left, tick))
		select {
		case value = <-from:
			return value, true
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return value, false
}

func sleep(ctx context.Context, length time.Duration) error {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// outlast returns a context that ends a grace period after ctx does.
func outlast(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(grace, cancel) })
	return later, func() { stop(); cancel() }
}
