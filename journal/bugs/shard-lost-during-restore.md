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

**Test.** `no_copy_of_a_lost_marker_outlives_the_restore`.

## Open: an unsafe recovery during a restore

The same tester found that `accept-risk` records no loss, so a running or repeated restore trusts its progress. It succeeded with 5,038 of 6,000 rows, as in 0.4.0. No fix has been tried yet.
The marker could hold each shard's term, and a restore begin again once one has leapt. `an_unfinished_restore_begins_again_after_an_unsafe_recovery` is expected to fail.
