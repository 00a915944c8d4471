# Refusals named a link when the nodes' processors were short

**Found by** an independent tester (a model), on real processes of 0.5.0: on loopback, most refusals of starved nodes were for `leader_link`.

**Cause.** A node that is far behind answers late, so its leaders grant windows. A coordinator blamed every window on the leader's link, unless it was for the followers, even when the same reply named a queue as the reason for shedding.

**Fix.** The coordinator repeats the cause that the leader gives. A leader whose own calls wait names its queue, and its link only otherwise.

**Test.** `three_nodes_at_three_times_the_rate_refuse_buyers_for_their_queues`.
