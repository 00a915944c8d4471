# A test of copied stores counted on how tables were merged

**Found by** CI. `a_copy_of_damaged_files_reads_like_the_original_and_fails_where_that_does` failed in its setup, and then in 92 of 200 runs on crowded cores.

**Cause.** It deletes the newest table, and needs most rows to stay readable. Its second write spanned all rows. Depending on when the first was flushed, the newest table did so too, and the store rightly refused the whole range.

With that cured, 6 of 600 runs still failed: a compaction met the damage just before the export. That fails a store once, by design.

**Fix.** The second write has as many rows, in under a third of the range. A store that a compaction has failed is opened again, once, as a node does. The assertions are unchanged. The store was not at fault, so this costs nothing.

The first workload runs too, with every assertion but one: a missing table that may span all rows need not leave most of them readable.
