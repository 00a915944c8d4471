# A deletion failed as `disk_full` while there was room to store it

**Found by** reading the design. Once half the reserve had gone, a shard refused deletions and stopped expiring rows, although those are what makes room.

**Cause.** One level stopped all new work. But flushes go on until only a quarter of the reserve is left.

**Fix.** Deletions, their locks and expiry go on down to a third. An exhausted follower says in its report whether it has that much, which needs format 7. Without that word it counts as having none.

**Why not further.** A deletion frees space only once it has been flushed and compacted, and the last quarter is what compaction needs. One that was accepted there would free nothing, and would use up the spare log,
which heartbeats, open transactions and the expiry of history need. So a disk that another program has filled to its end still refuses deletions.

**What else was weighed** for that open case, and not built. The node's own refusals begin at the whole reserve, so it is mostly other programs that take a disk this far.

- Accepting the deletion into the spare log only puts the refusal off by three segments, and then stops heartbeats and expiry too.
- A ballast file would keep other programs from the reserve until the node gives it up. One that goes on writing then takes that room at once, and the state is the same. Every node would pay 1 to 5 GiB for it.
- Dropping whole files frees room with no write, but a row's file has other live rows.

A deletion that is acknowledged must be durable, and that takes room on a majority. No design can promise it on disks that others may fill.

**Cost.** Locks cannot be told apart, so a transaction that locks a row and then puts it now fails at its commit between a half and a third too, as it does above a half. Open transactions have less room to themselves.

**Why the tests missed it.** They expected the refusal. The simulator's disks now fill to three levels.

**Tests.** `a_row_can_be_deleted_although_the_disks_have_used_up_their_reserve`, `locked_and_expired_rows_are_deleted_until_no_deletion_could_be_stored` and `deletions_are_taken_for_as_long_as_they_can_be_flushed`.
`a_row_can_be_deleted_with_under_a_third_of_the_reserve` is expected to fail.
