# A shard was given up during an unfinished restore, and the next restore succeeded without its rows

**Found by** an independent tester, a model. The restore exited with 0, `status` was healthy, and up to 3,785 of 12,000 sold seats were absent.

**Cause.** A repeat trusted the marker's progress, although a shard had since lost what it counted. And if the marker's own shard was lost, `restore --shard` filled that one and left the others half restored.

**Fix.** While any shard waits for rows that it has given up, an unfinished restore begins again. Each shard has a copy of the marker, from which a restore then puts it back. A restore that 0.4.0 began has no copies, and before `finalize` a shard does not record its loss.

**Cost.** Two transactions with a row on each shard. After a loss, a restore waits up to 10 s for shards that are down.

**Why the tests missed it.** None lost a shard during a restore.

**Test.** `an_unfinished_restore_begins_again_whichever_shard_is_given_up`.
