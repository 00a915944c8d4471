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

**Cost.** It needs format 7, which a new cluster has. Two log entries for each shard.

**Why the tests missed it.** They read such a cluster only after the restore. The model now reads it on the way.

**Tests.** `an_unfinished_restore_shows_no_superseded_version` and `a_replay_hides_every_row_until_its_last_owner_ends_it`.

## Rows that it had yet to write read as absent

That fix left out a restore with no commits to replay, since it writes only final versions. But a sold seat that it had not reached looked free, and could be sold again.

**Fix.** Every restore into an empty cluster now tells the shards, and says whether it writes each row once. If it does, they serve a read of a row that is there, so an operator can still watch for one. They refuse the rest, as in a replay.
That includes a lock of a row that is there, since a repeat may write it again.

| Option | Verdict |
|---|---|
| Refuse every call, as in a replay | It would refuse answers that are right, and that 0.4.0 gives |
| Mark all keys as [given up](given-up-rows-read-as-absent.md) | `status` would advise a restore of each shard, and a late copy of the request would close one again |
| One more flag in the replay's request | Chosen |

Three more things changed with it:

- A backup reads a snapshot as it is if that has the restore's marker, which keeps it from passing for whole. So one can be taken during any restore again, as in 0.4.0. With TLS that needs an operator's certificate.
- An `add` takes no lock, so it was confirmed during a replay, and then overwritten. It is refused.
- A shard kept one span for all its replays, so a second restore ended the snapshots from between the two. It now keeps each.

**Cost.** Two log entries for each shard. Before `finalize` nothing is refused, as in 0.4.0: a leader of that release could not know to.

**Why the tests missed it.** The model judged only the rows that a scan showed. It now reads each row on the way.

**Tests.** `an_unfinished_restore_calls_no_row_absent_that_it_has_yet_to_write` and `a_restore_that_writes_each_row_once_shows_only_those_that_are_there`.
