# Leaders stayed on starved nodes, and elections gave them more

**Seen.** A shard refused buyers for 10 s after its leader's host became full. Beside a lost zone, a node that ran for 6 ms in 20 inherited shards, and a third of the buyers were refused.

**Cause.** Steal time counted only after ten samples of a second, stalls only if they lasted 15 ms, and elections followed the map.

**Fix.** [One measure and one ranking](../one-ranking.md).

**Tests.** `a_busy_shard_refuses_nobody_until_its_leader_has_left_a_full_host`, `a_slow_node_refuses_nobody_and_is_soon_not_felt`, `a_lost_zone_beside_a_slow_node_refuses_nobody`, and the stories `an_election_passes_over_a_starved_follower` and `a_starved_leader_gives_way_in_two_seconds_although_a_replica_is_away`.
