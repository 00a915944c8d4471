# A test that took a live table for a leaked one

**Found by** CI, where `an_export_that_is_dropped_lets_go_of_merged_tables` gave up waiting for the oldest table to go.

**Cause.** The test was wrong. It failed 34 times of 300 on a loaded machine. Each time the table was still there after the store had been reopened, so the
manifest named it, and it had keys with and without a tag, so it held verdicts. Old runs of verdicts are no longer merged, and the test never let them expire. Whether such a
table was the oldest depended on how far compaction had come when the export began.

**Fix.** The test now deletes and forgets every row, after which a compaction is certain and leaves nothing. It requires that exactly the export's tables stay, and that all
of them go once it is dropped. The old one looked at one table, and never showed that the export had kept it. The new one passed 400 times of 400 under the same load, and fails if the end of an export does not wake the compactor.

**Wrong guess.** The compaction width that each store draws at random. It plays no part for verdicts.

**Cost.** None.
