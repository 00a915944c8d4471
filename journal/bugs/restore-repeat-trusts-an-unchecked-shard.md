# A restore's repeat took a sale for its own row

**Found by** an independent tester, which is a model. No release had it in this form.

**How it shows.** Bob buys a seat just before a restore closes the shards. The command dies before it has looked for rows again. Another shard then has an unsafe recovery, and the repeat replaces Bob's row.

**Cause.** The recovery might have cost the marker and the record's progress, so the repeat took the restore for one that was loading. It then trusted every closed shard to have only its own rows.

The same happened with no recovery. A run that began again over a reopened shard recorded that it was loading before it had closed and checked that shard.

**Fix.** The phase Reclosing stands for both: the shards may be closed, and have not been checked. A repeat that finds it, and any row, is refused until `--overwrite`. It opens no shard, since the rows may be half a restore.

**Cost.** After an interruption within those few calls, `--overwrite` is needed even if every row is the restore's.

**Test.** `a_repeat_takes_no_sale_for_its_own_row_although_the_shard_is_closed`.
