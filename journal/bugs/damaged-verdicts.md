# A damaged table of verdicts stopped its shard

**Found by** an independent check of the repairs' fixes. One bit was flipped in such a table's footer, on the one good disk. Heartbeats that reached it stopped the shard for as long as they came. Once a client had died
in a commit on two shards, the shard stayed down, and `backup`, `abort` and restarts did not help. No answer was wrong.

**Cause.** Only [an action](calls-that-reach-damage.md) that reached damage failed alone. Every other read closed the store, and was repeated when that had been opened again.

**Fix.** Those reads now fail alone too, and another replica gets its turn. None takes what it cannot read for absent.

| Read for | Does now |
|---|---|
| A heartbeat | Renews the other leases, and answers `Noted` |
| Another shard's question | Leaves that transaction out of the answer, so its rows there stay locked |
| Collecting history | Collects no verdict. In a trial without this, the verdict expired and half of an acknowledged commit was rolled back |
| A repair's fence | Hands the values over, since they now have their commit's timestamp beside them. That also answers a question about such a commit |
| Writing those values in a repair | Leaves a row that no replica can read as it is |

**Weighed on paper.** A fence that just waited for the verdict would keep the repaired shard down for good. One that passed over it would lose values that are on a good disk. The fence still waits if an earlier release
logged the values, which are usually dropped within 5 s.

**Tests.** `a_heartbeat_that_reaches_a_damaged_verdict_does_not_stop_the_shard`, `a_verdict_that_no_replica_can_read_blocks_only_its_rows_and_is_kept`, `carried_values_arrive_though_no_replica_can_read_their_verdict`,
`an_unsafe_recovery_ends_though_its_fence_reaches_a_damaged_verdict` and `an_unsafe_recovery_ends_though_a_carried_value_is_for_a_damaged_row` fail without the fix.

On real processes eight clients were killed as their commits on two shards returned, and two disks were lost. With one verdict table's footer damaged on the third, neither shard served for 90 s. With the fix both served throughout, with
all 48 rows. In another trial 24 clients were killed under load, and all of one shard's verdict tables were damaged on every replica. That shard had no leader in 100 s. With the fix it had one in 93% of the samples, counted from the
start of its nodes. Long after the history window, 8 of 96 rows were still unavailable, and no commit showed in part.

**Cost.** Up to 10 bytes in a commit's log entry for each shard that it carries values for. That is on the checkout's path, and was not timed. While a lock waits for a verdict that no replica can read, its primary keeps all
verdicts, and its replicas take turns to lead: in the simulator that shard was without a leader for 4 s of 200, where it had been for 196.
