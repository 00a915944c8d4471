# A paced restore of small rows failed on an idle cluster

**Found by** an independent tester, a model, on 0.4.0. With 400,000 rows of 16 bytes, `--rate-mib 1` ended with "it takes the rows too slowly".

**Cause.** A task's deadline came from its rows' bytes, but the loader counts each row as at least 128.

**Fix.** Both use `Loader::paced_bytes`. The same restore takes 49 s, as its rate says. A restore that takes over waits for the longer deadline.

**Why the tests missed it.** Their rows had 200 bytes.

**Test.** `a_paced_restore_allows_for_what_small_rows_count_as`.
