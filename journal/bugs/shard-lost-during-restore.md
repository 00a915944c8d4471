# A shard was given up during an unfinished restore, and the next restore succeeded without its rows

**Found by** an independent tester, a model. The restore exited with 0, `status` was healthy, and up to 3,785 of 12,000 sold seats were absent.

**Cause.** A repeat trusted the marker's progress, although a shard had since lost what it counted. And if the marker's own shard was lost, `restore --shard` filled that one and left the others half restored.

**Fix.** While any shard waits for rows that it has given up, an unfinished restore begins again. Each shard has a copy of the marker, from which a restore then puts it back. A restore that 0.4.0 began has no copies, and before `finalize` a shard does not record its loss.

**Cost.** Two transactions with a row on each shard. After a loss, a restore waits up to 10 s for shards that are down.

**Why the tests missed it.** None lost a shard during a restore.

**Test.** `an_unfinished_restore_begins_again_whichever_shard_is_given_up`.

## The copies outlived a restore

**Found by** another independent tester, a model, in the fix above. The marker's shard was given up and reopened, and `restore --overwrite` then succeeded without removing the copies. At a later loss they brought the marker back, and the restore that `status` advised undid 30 of 30 sales.

**Fix.** `reopen` puts the marker back, and so does a whole restore with `--overwrite`, which then ends as any unfinished one does. Without that flag it must not, or a stale copy would let it write among a serving cluster's rows.

**Test.** `a_restore_that_has_lost_its_marker_is_still_known_to_be_unfinished`. [The record](../restore-record.md) has since replaced the copies.


## Every other loss

**Found by** the same tester. After `accept-risk`, a running or repeated restore trusted its progress, and succeeded with 5,038 of 6,000 rows, as in 0.4.0. So it did after `reopen`, and before `finalize`.

**Cause.** The fixes above asked whether a shard is waiting for rows now. The question is whether it has lost any since the restore began.

**Fix.** Every loss ends the shard's history, in format 6 too. So a restore takes a snapshot at its start, and succeeds only if each of its shards can still read that after the last step. A repeat finds it under a name, and otherwise begins again. This replaces both tests for recorded losses.

| Option | Verdict |
|---|---|
| Each shard's term in the marker | `abandon-range` changes no term, and a split's child has none to compare with |
| A count of losses in each shard's status | It needs format 7, so the gap before `finalize` would stay |
| Compare all rows with the backup at the end | It doubles the work, and cannot be done beside applications |
| A snapshot | Chosen. In an empty cluster it keeps no version. Among other rows it moves on once in each history window, or the disks would keep every replaced row |

A recovery can also bring a marker back after its restore has ended, and beginning again would then undo later sales. So that needs `--overwrite` if some shard has rows, no copy of the marker, and no recorded loss.
The same rule now decides whether a copy brings the marker back, for every mode and for `reopen`. `status` also reads the copies.
Another independent tester, a model, showed that such a copy still kept a newer backup out, since any `--overwrite` put the marker back. Now only the same backup's does, and any other removes the copies.

**Cost.** A restore begins again without need if its name has gone: after 30 days, when a nearly full disk gives it up, or if 0.4.0 began it. Every restore waits up to 10 s for shards that are down.
It cannot see a loss that the cluster does not see either, as when `--intact` vouches for an old disk.

**Tests.** `cli_restore_losses.rs`.
