# A parent kept the rows that it had given away

**Found by** an independent tester, which is a model.

**How it showed.** A shard that had split got a replica by snapshot. A new tag was then written, split off and deleted. That replica of the parent kept the keys and values through every purge.

**Cause.** A store notes which slots its snapshot had rows of, to spare itself a rewrite. Once it knew its own slots, flushes no longer kept that note true.
At the next split the stale note lay within the slots that stayed, so no table was marked for rewriting.

**Fix.** The note widens to all of its own slots when the store is told them. The next flush stores that.

**Cost.** Such a store rewrites its tables at its next split, as any other does.

**Why the tests missed it.** They copied a store before a split or after one, and never between two.

**Test.** `a_store_that_was_copied_between_two_splits_drops_the_rows_of_slots_that_were_empty_then`.

**What remains.** A replica that went through both splits under 0.4.0 keeps those rows until their tables are compacted, it splits again, or it is rebuilt.
