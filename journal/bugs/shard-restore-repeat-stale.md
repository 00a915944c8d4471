# A repeated `restore --shard` left old versions

**Found by** an independent tester, a model, on 0.4.0. After an interruption, the repeat exited with 0 and 3,200 of 12,000 sold seats were free.

**Cause.** It wrote each version of a key in turn, the base's first, and the repeat left any key that was there. `--overwrite` showed applications the same old versions on its way.

**Fix.** It counts each key's writes in the commits first, and then writes only the last. `--overwrite` is handed to the nodes only if there are no commits to replay.

**Cost.** `--overwrite` of a continuous backup always goes through the command. Before, it did so only if a commit deleted a row. The backup is read once for every 14 to 29 million keys that the commits write.

**What is left.** A restore into an empty cluster still replays versions in order, under its marker, with applications kept away. To write only last versions there, one process would have to know every changed key, or the shards would have to look up each row, and the restore would no longer grow with the cluster.

**Why the tests missed it.** They compared only the end of a run that was not interrupted.

**Tests.** `a_restore_among_other_rows_writes_each_row_once_and_no_older_version` reads the feed of each mode.
