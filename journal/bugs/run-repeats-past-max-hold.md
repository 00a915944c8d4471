# `Run` repeats a payment past `max_hold`

**Found by** an independent tester (a model), on real processes of 0.5.0.

Work with a `max_hold` of 1 s stopped its payment at the client's signal. Go's `Run` took the seat and began the payment ten times, and Java's up to ten times.

**Cause.** The signal comes just before `max_hold` ends, and is a transient `expired`. The client then gives the locks back first, so the verdict does not name `max_hold`.

**Fix.** `Run` does not repeat an attempt that fails as `expired` within 0.1 s of its `max_hold`, or later, by the client's own clock. A word in the gateway's report would have done nothing at a gateway of 0.5.0.

**Cost.** A lease that is lost for another reason in that last 0.1 s is not retried either.

**Test.** `signals.run_does_not_repeat_work_that_stops_at_its_max_hold`.
