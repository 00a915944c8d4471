# After a split during `restore --shard`, the new half's restore undoes deletions

Open. **Found by** an independent tester, which is a model.

**How it shows.** A shard that was given up splits while it is restored. The restore exits with 0, and the new half stays closed. The restore that `status` advises brings back rows that were deleted during the first: 13 of 20.

**Cause.** `Losses::reopen` reopens only the shard that was named, and the first restore drops its snapshot.

**A possible fix,** not yet tried: also reopen the shards that have split off, once it is shown that the restore has written all their rows.

**Test.** `the_restore_of_a_shard_that_splits_undoes_no_deletion`, which is expected to fail.
