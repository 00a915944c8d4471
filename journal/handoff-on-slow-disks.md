# A handoff is late across elections on very slow disks (open)

**Found by** a review of the simulator's excuses. It does not judge P4 across an election on disks that take up to 0.2 s to sync, and P4 has no such condition.

**How it showed.** Without that excuse 5 of 600 `slow` seeds missed P4. In a story whose syncs all take 0.2 s, the primary's leader dies as the lease ends and the row's a second later, and the handoff is up to 0.8 s late.
With the primary's failure alone it was on time at all six moments tried, and so was one story with both failures at 0.14 s a sync. No run had a wrong answer.

**Cause.** [An election, a rollback and a grant are many syncs in a row](lease-limits.md), and two elections do not fit into 2 s. In the seeds, leaders also gave up their shards because their disks counted as stalled.

**No fix was tried.** A vote, a term's first entry and a verdict must each be on disk before anybody relies on them.

**Test.** `a_handoff_is_on_time_although_both_leaders_fail_on_slow_disks` is expected to fail.
