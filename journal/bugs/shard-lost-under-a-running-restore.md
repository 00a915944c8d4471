# A restore succeeded although a shard was given up while it ran

**Found by** an independent tester, a model, by reading. The test below then showed it: the restore exited with 0 and removed its marker, while the shard lacked the rows that it had been sent.

**Cause.** A restore asked the shards for their losses only at its start. A later loss showed only when it reopened a shard, so only on a shard that had one before.

**Fix.** Every restore asks again after its last row, and fails if a shard that it writes to has a new loss. It does so before it removes its marker, so that a repeat [begins again](shard-lost-during-restore.md).
That could not see a loss before `finalize`, or after `reopen`, and [a snapshot](shard-lost-during-restore.md#every-other-loss) has replaced it.

**Cost.** Two calls to each of those shards, which must answer at the restore's end as at its start.

**Why the tests missed it.** The one that gave up a shard killed the restore first.

**Test.** `a_restore_fails_if_a_shard_is_given_up_while_it_runs`.
