# A repeated `restore --shard` undid a refund in a shard that had lost nothing

**Found by** reading the journal, and shown by an independent tester, a model, on 0.5.0. 0.4.1 has it too.

**How it shows.** `restore --shard` ends, and Ann is refunded. An unsafe recovery of the meta group goes back to before the restore. Its repeat sells her the seat again.

**Cause.** Only a shard that had lost rows [noted that a restore had begun](shard-restore-loses-its-record.md).

**Fix.** Every shard notes it. The record can also go back to an earlier restore of another backup, which made the repeat look like a new request. So after an unsafe recovery of the meta group, a shard that has lost nothing takes no second backup either.

**Cost.** One log entry. Rows that were deleted by hand then come back only by `--prefix` or `import`.

**Test.** `nor_in_a_shard_that_has_lost_nothing`.
