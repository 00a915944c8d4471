# A jump of the backup's clock stopped `--retain`

**Found by** an independent tester (a model), on real processes of 0.5.0. The clock of `backup --follow --retain 2s` was a month ahead for 3 s. For the next month it would have taken no base and deleted nothing, and said nothing.

**Cause.** The jump made a base due, which was dated in the future. Its age then counted as zero.

**Fix.** A base that is dated in the future has the age that the cluster's clock gives it. Dating it anew was rejected: a clock that is far behind for a moment would make every base look old for good.

`restore --until` also refused every time in that month as one that the clock had shown twice, since it took the jump for a passing. A gap between two readings no longer counts if the oracle ran steadily all the while, and for too short a time for the clock to have got there.

**Cost.** While this machine's clock is behind a base's date, only the cluster's clock decides when the base before it goes.

**Tests.** `a_base_that_a_wrong_clock_has_dated_ahead_is_replaced_and_dropped_in_time` and `a_time_that_the_followers_clock_jumped_over_has_passed_only_once`.
