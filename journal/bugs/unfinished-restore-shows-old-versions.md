# An unfinished restore showed superseded versions

**Found by** reading, after an independent tester, a model, had found [the same in `restore --shard`](shard-restore-repeat-stale.md).

**How it showed.** While a continuous backup was restored into an empty cluster, a seat that was sold before the restore's moment could read as free.

**Cause.** The restore loads the base and then replays the commits. Its marker kept other restores out and made `status` warn, but the shards served applications as usual.

**Fix.** Before its first row, such a restore has each shard log that it is replaying. The shard then refuses reads and locks until the restore says that it has ended, and the snapshots from between for good. Both halves of a split keep that.

| Option | Verdict |
|---|---|
| Write each row once, as among other rows | It goes through the command alone, and cannot go on after an interruption |
| Replay backwards, and write only rows that have no version | Every row needs a lookup, and every deletion must be kept until the end |
| Have each read look for the marker's copy | A second lookup for every read of every cluster |
| A flag in the shard's state | Chosen |

**Cost.** It needs format 7, which a new cluster has. Two log entries for each shard. No backup can be taken meanwhile, where before one could be taken and not restored.

**What is left.** A restore with no commits to replay writes only final versions, and hides nothing. A row that it has yet to write reads as absent, as it did before the restore began. Hiding those too would end the backups and progress checks that 0.4.0 allows during such a restore. `an_unfinished_restore_calls_no_row_absent_that_it_has_yet_to_write` is expected to fail.

**Why the tests missed it.** They read such a cluster only after the restore. The model now reads it on the way.

**Tests.** `an_unfinished_restore_shows_no_superseded_version` and `a_replay_hides_every_row_until_its_last_owner_ends_it`.
