# One slow second makes a shard refuse most buyers for good

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

With a zone away, the round trip between a leader and its only follower was 120 ms for a second, and 40 ms from then on. At 3,000 transactions a second from 40 coordinators, 89 to 93% were then refused as `leader_link`.
That lasted until the zone returned, on idle processors and nearly empty links. Without the slow second nobody was refused. 0.4.1 does the same.

**Cause.** Confirmed with a build that logged it, in `node/src/exec/flow_control/`. Two late periods open the window. The usual round trip then stays frozen, so the window is never lifted, and its floor follows what it has itself let through.
The follower's lateness also counts as the leader's queue, so the leader sends all coordinators through that follower, and each call crosses the late link twice.

**A possible fix.** A window must show that it helps. In a trial, lifting it after 1 s with a lower load refused nobody, but that was not run on a link that is truly full. Holding the floor, or not relaying, was not enough.

**Test.** `a_shard_gets_over_one_slow_second_of_its_only_follower`.
