# After a watchdog's rollback, `run` paid again

**Found by** an independent tester, which is a model, in Go and Java. A watchdog rolled back, the lease signal stopped the payment, and the work returned `expired`. `run` paid a second time, and committed. Python and TypeScript did the same.

**Cause.** Whose rollback it was mattered only if the work returned well.

**Fix.** If anybody but the work has given the attempt up, its error is not transient, so `run` ends with it.

**Cost.** That also holds if the work has rolled back too, or if the lease was really lost first.

**Why the tests missed it.** Their work took no notice of the watchdog.

**Test.** `watchdogs.run_repeats_no_attempt_that_a_watchdog_has_given_up`.
