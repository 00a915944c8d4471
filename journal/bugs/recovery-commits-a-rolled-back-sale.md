# An unsafe recovery commits a sale that `settle` had called rolled back

**Found by** an independent tester (a model), on real processes. A leader was cut off with Ann's gateway, and her commit reached only its disk. The other two elected a leader, and `settle` said rolled back. Their disks were then lost. After `accept-risk` the seat was Ann's.

**Cause.** The recovery goes on from the good log with its uncommitted end.

**Open, and no fix is possible.** Take a second run in which the entry also reached one follower just before the cut. That one is elected and commits it, and `settle` says committed. The good disk is the same in both runs, and the other two are gone.
Dropping the end would undo that acknowledged sale, which the good disk holds. Keeping it loses nothing, and shows a sale that a refund record can correct, so it stays.
Another shard's record of the rollback could tell the runs apart, but only for a transaction that has one.

The command's warning, the runbook and the promises now name the case.

**Test.** `an_unsafe_recovery_commits_no_sale_that_the_lost_disks_had_rolled_back` is expected to fail.
