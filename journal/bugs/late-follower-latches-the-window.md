# One slow second made a shard refuse most buyers for good

**Found by** an independent tester (a model), on real processes of 0.5.0.

With a zone away, the round trip between a leader and its only follower was 120 ms for a second, and 40 ms from then on. At 3,000 transactions a second from 40 coordinators, 89 to 93% were then refused as `leader_link`.
That lasted until the zone returned, on idle processors and nearly empty links. Without the slow second nobody was refused. 0.4.1 does the same.

**Cause.** In `node/src/exec/flow_control/`, two late periods set the window. The usual round trip then stayed frozen, so the window was never lifted, and its floor followed what it had itself let through.
The follower's lateness also counted as the leader's queue, so the leader sent all coordinators through that follower, and each call crossed the late link twice.
No seed showed it: the simulator's hosts lose processor time, but their links had no lasting delay.

**Fix.** The window [finds out whose queue it is](../whose-queue.md), and its floor sinks only if round trips grow under it. A last follower's round trip moves coordinators only if the leader's other peers are late too.
The tester's scene now refuses nobody.

**Cost.** Finding out holds calls back for about a second, each time that a follower becomes over 60 ms later than it was.

**Tests.** `crates/sim/tests/late_followers.rs`.
