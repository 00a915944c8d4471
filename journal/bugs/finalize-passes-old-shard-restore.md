# `finalize` passed 0.5.0's unfinished restore of a shard

**Found by** an independent tester (a model), on real processes.

**How it showed.** 0.5.0's `restore --shard` was interrupted, and the nodes were upgraded. Baskets published the lost seats and lapsed. After `finalize` the repeat succeeded, and left all five sold seats free.

**Cause.** For format 8, `finalize` looked only for the name of a whole restore's snapshot. The repeat keeps its first run's start, and a basket's end from before format 9 cannot be told from a deletion.

The same check had a second gap, found by reading. It took the names from a survey, which has none while the meta group elects a leader. The command then waited for that leader, and finalized.

**Fix.** `finalize` asks the meta group's leader for the names, and refuses if it gets no answer, or any restore's name. For a shard it says to drop the name, so that the repeat is a first run. 0.5.0 cannot be told to finish it, since it leaves the same seats out.

**Cost.** That first run also brings back the rows that were deleted since the interrupted one began. The message says so.

**Test.** `nor_with_its_unfinished_restore_of_a_shard_even_if_the_meta_group_has_no_leader_yet`. The tests had such a name only in a cluster of format 6.
