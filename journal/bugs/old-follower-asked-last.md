# A shard stood still for 3 s after an election

**Found by** the `sick` seed 153003901, [which later passed](../seeds-under-stricter-judges.md). The cause was found by reading, and shown by a script with the same symptoms. The seed itself was not traced again.

**How it showed.** The new leader had a hole, one replica was away, and the other was behind the leader's log. That one's snapshot, which the shard needed for a majority, was held back.

**Cause.** The follower had reported before the election, when nobody knew that it was behind. Its next report differed, so it was marked to be asked again, and that mark withholds a snapshot.
Marks were cleared only once no other peer might help, and the absent one counts as such for 3 s.

**Fix.** A peer that the shard needs for its majority is asked again at once. It costs nothing.

**Test.** `a_new_leader_rebuilds_its_only_follower_at_once_although_it_has_just_learnt_that_it_is_old`, which failed first. The follower must have restarted: otherwise it already knows that it is behind.
