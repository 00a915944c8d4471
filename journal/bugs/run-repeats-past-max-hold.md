# `Run` repeats a payment past `max_hold`

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Work with a `max_hold` of 1 s stopped its payment at the client's signal. Go's `Run` took the seat and began the payment ten times, and Java's up to ten times.

**Cause.** Only read. The signal comes just before `max_hold` ends, and is a transient `expired`. The client then gives the locks back first, so the verdict does not name `max_hold`.

**A possible fix.** Have the gateway's report of the lease say that `max_hold` bounds it.

**Test.** `known_issues.run_does_not_repeat_work_that_stops_at_its_max_hold`.
