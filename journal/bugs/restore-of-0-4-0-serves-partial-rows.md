# A restore that 0.4.0 left unfinished serves its partial rows

**Open.** Found by reading the code.

**How it shows.** 0.4.0's restore is interrupted, and the cluster is upgraded with a stop. A sold seat that had yet to be written reads as absent, as it did under 0.4.0.

**Cause.** 0.4.0 closed no shard, and left only the marker row, which is on one shard. The others cannot know of it. Nor may they log a closing before `finalize`, since 0.4.0 must still be able to read their logs.

**What guards it.** `status` warns, `finalize` and `restore` refuse, and so does a restore of its backups. Finish the restore before the upgrade, or restore into a new cluster.

**Test.** `nor_does_one_that_0_4_0_left_unfinished`, which is expected to fail.
