# An old store's sound rows could not be read once over 1,024 others had changed

**Found by** the work on [mending ranges](../mending-ranges.md), which made it a limit.

**How it showed.** Two replicas had lost a range, and the third was too far behind to catch up. With 1,100 changed rows in the range, the unchanged ones failed as `damaged` too. An operator who gave the range up lost them.

**Cause.** The proof from the change log kept every changed key of the hole in memory, and gave up at 1,024.

**Fix.** It keeps the lowest 1,024, and the fetch ends before the next. The following fetch goes on from there. A source with more counters than that in the range names one too many, which an older build takes for no proof, so no format changes.

**Cost.** The change log is read once for each 1,024 changed rows. Each such row stays a hole of its own, so a shard can now have many thousands, and a call that meets one costs its leader time in proportion to their number.
In the simulator, on a busy machine, 3,300 reads beside 2,200 such rows took 155 s. It was not measured on real processes.

**Test.** `an_old_store_gives_an_unchanged_row_however_many_others_have_changed`, which was expected to fail. It now mixes changed and unchanged rows across three fetches, and demands that the changed ones fail.
