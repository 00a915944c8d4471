# A repeated `restore --overwrite` mixed two moments, and `import` replaced a new row

**Found by** reading: the first by an independent tester, a model, and the second while looking for other tests that are made too early or on too little.

**Cause.** The search for rows that an earlier restore has left saw only the deletes since the newest base, and was not made with `--shard`. `import` tested that the cluster was empty before it waited for its input, which from a pipe may take long.

**Fix.** The search begins at the oldest base that reaches the moment. `import` tests again when its first bytes come. It may still replace a row that an application writes while it loads.

**Cost.** `--overwrite` without a moment reads the backup's whole history. With `--until` it does not search.

**Why the tests missed it.** Their backup had one base, and their input was ready.

**Tests.** `a_repeated_overwrite_finds_a_leftover_that_was_deleted_before_the_newest_base` and `a_cluster_that_gets_a_row_while_import_waits_for_its_input_is_no_longer_empty`.
