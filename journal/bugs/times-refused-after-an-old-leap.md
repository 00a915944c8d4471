# After a restore by 0.5.0, every time of day was refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster that 0.5.0 had restored was upgraded within its history window. Four windows later, a read at a time of 1 s ago still failed: the clock had "shown that time twice".

**Cause.** 0.5.0 logged one reading for the restore's leap, so the [stretch](wrong-clock-misplaces-earlier-times.md) before it seemed years long. It was to go with its history, but old readings were dropped only when a new one came, and a steady leader logs none.

**Fix.** The stretch in which the map's last restore leapt ends at the next reading. And a stretch whose history has gone no longer counts.

**Cost.** None. After an unsafe recovery by 0.5.0, or an earlier restore than its last, times are still refused until the history from before that has gone.

**Test.** `a_leap_that_0_5_0_has_made_refuses_no_time_for_longer_than_its_history`.
