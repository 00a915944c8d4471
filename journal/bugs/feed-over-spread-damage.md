# The feed stood still although every row could be read

**Fixed** by [mending ranges](../mending-ranges.md).

**Found by** an independent check of [the same fix for scans](scan-over-spread-damage.md). Each replica was damaged in another row. A watch and `backup --follow` gave none of 601 commits in a minute. None was skipped.

**Cause.** A page of commits or of writes that reached damage was dropped whole, and no replica could give all of it.

**Fix.** Such a page ends where it meets damage, unless that is at its start.

**Test.** `a_consumer_gets_every_commit_that_some_replica_can_read`. The fix costs nothing without damage.

**A second check** showed that this was not enough. Each page first bisects the change log, and that failed at damage far from the page. I had seen it fail, and had wrongly taken it to need neighbouring records.
A record that cannot be read is now judged by a later one. In doubt the reader begins at it and fails, so nothing is skipped.

**Left.** The feed still stands still if the three replicas are damaged in neighbouring records. By reading, a page needs two records in a row and the one before them, and no replica then has all three.
`a_consumer_passes_neighbouring_change_records_that_are_damaged_on_different_replicas` is expected to fail.
