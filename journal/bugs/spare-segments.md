# Damage to a spare segment cost the whole WAL

**Found by** an independent check of nodes with several reactors. One flipped bit in the header of a segment full of zeros set the WAL aside. With one replica the rows were gone.

**Cause.** Recovery passed on any fault of any segment, and wanted no gap even among those that only waited to be reused.

**Fix.** Only needed segments count, and the spare after a full one. Other faulty spares, and whatever lies beyond a gap, are deleted once the last record is durable.

**Test.** `harm_to_a_segment_costs_the_log_only_if_that_has_a_record_which_counts` harms each of eight segments in three ways. An older test wanted over 50 of 150 random harms to set the WAL aside, and so
counted on this bug: 44 did now. It goes on past 150 until over 50 have.

**Left.** If the last segment with records is full and the next has a bad header, nothing tells whether that one had records, so it counts as damage. So does a damaged record in a needed
segment, even if its entries are checkpointed: it may also have held another replica's last entries.

**Failed attempt.** The test first freed its segments by removing the group. The index lets go of those only when the recycler next runs, so they were still needed.

**Cost.** None.
