# `--at` took a time of 3 s ago for yesterday's

**Found by** an independent tester, a model, on 0.4.1. Just after summer time had ended, `get --at 02:59:59` read the day before.

**Cause.** The time was compared with the wall clock, which by then showed 02:00:02. A later wall time was taken for yesterday's.

**Fix.** Moments are compared. Of a time that the clocks repeat, the first showing counts while the second is still to come. Once both have passed it is refused as ambiguous, as before.

**Test.** `a_time_of_day_is_the_last_that_has_passed_also_while_the_clocks_change`.
