# A damaged leader had to rebuild its only follower

A leader with holes sends a follower no snapshot until it has taken what that follower's old store can add. If the third replica is down, the shard has no majority until then. Two bugs lay on that path.

## It waited for the dead replica

**Found by** `sick` seed 3000797, in which the shard had no leader for 2.2 s.

**Cause.** The old store was always asked last. So the new leader went on fetching from its dead predecessor, for up to the 3 s after which a peer counts as away.
I first blamed the follower, which kept asking the dead node for its log. That held nothing up.

**Fix.** An old store that the leader needs for a majority is asked first, and any other fetch is dropped for it. To rank silent peers last would have been simpler, but takes 0.4 s of silence, and misses a peer that loses only large packets.

**Test.** `a_leader_rebuilds_its_only_follower_without_waiting_for_the_peer_that_it_was_fetching_from`

## The last copy of a row was deleted

**Found by** asking what a quicker snapshot could overtake. No seed had drawn it.

**Cause.** The follower sets its old store aside if the absent replica's log may yet bring it up to date. It learned of that need only from its leader's probe, which leaves every 0.2 s.
A replica that had asked the old store before it was elected could finish the snapshot before any such probe had arrived. The old store was then deleted.
If the absent replica was damaged in the same row, that row was lost for good, and read as `damaged`.

**Fix.** A follower that has had no such probe goes by the snapshot, and sets its store aside if that has holes. The leader could instead have waited for an answer to its probe, but a report does not say which probe it answers.

**Test.** `an_old_store_is_set_aside_although_the_snapshot_overtakes_its_leaders_probe`. It drops the probes, and the old code passes without that.

Neither fix costs a shard without holes anything.
