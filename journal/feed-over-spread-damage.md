# The feed stood still although every row could be read

**Found by** an independent tester of [the same fix for scans](scan-over-spread-damage.md). Each replica was damaged in another row. A watch and `backup --follow` gave none of 601 commits in a minute. None was skipped.

**Cause.** A page of commits or of writes that reached damage was dropped whole, and no replica could give all of it.

**Fix.** Such a page ends where it meets damage, unless that is at its start.

**Test.** `a_consumer_gets_every_commit_that_some_replica_can_read`. The fix costs nothing without damage.

**Left.** The feed still stands still if the three replicas are damaged in neighbouring records of the change log. By reading, each page first bisects that log, which ends among those records.
Taking an unreadable one for later or for earlier would stop at it or skip it, so neither was tried. `a_consumer_passes_neighbouring_change_records_that_are_damaged_on_different_replicas` is expected to fail.
