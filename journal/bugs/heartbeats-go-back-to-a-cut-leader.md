# Heartbeats went back to a leader that was cut off

**Found by** `sick` seed 153002559, once [the judge of P5](../excuses-for-p4.md) no longer excused a congested node.

**How it showed.** A coordinator reached only one follower, whose link had a queue of 0.3 s. Its lease of 2 s expired.

**Cause.** Any renewal ended the shard's silence, so the next heartbeat went only by the router's way. The router tries its ways on the lane for work, which the queue held up for seconds, so that was still the leader.
Renewals took longer than an interval, so two came in a row, and two heartbeats in a row were lost.

**Fix.** If a heartbeat went to several replicas, the next also goes to the one that renewed it first. That ends once the router's way is the quickest.

**Test.** `heartbeats_keep_to_the_follower_that_has_brought_a_renewal_until_the_leader_is_quicker`.

**Cost.** A second copy of each heartbeat meanwhile.

## A slow leader's successor inherited its patience

In `sick` seed 153001682 a coordinator was cut off from a congested leader, and from its successor too. Its calls took 2.06 s to go through the third replica.
A way counts as quiet after three of its usual round trips, and those were still the old leader's. They are now forgotten when a new leader changes the way.

**Test.** `a_successor_that_is_cut_off_is_gone_round_as_soon_after_a_slow_leader_as_after_a_quick_one`.
