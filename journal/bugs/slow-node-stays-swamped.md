# A node that was slow beside a lost zone stays swamped

**Open. Found by** `night large-both --seed 2`, in which over 2,500 transactions failed. It has been seen only in the simulator, but it resembles [the fleet's lost zone](../fleet-8.md).

A zone is away, and one survivor runs at a fifth of its speed for 5 s. It keeps its three shards, and is the only follower of three more.
It is still fully busy 7 s after it has its speed back, when the zone returns. Until then a third of the load commits, and 2,684 calls time out.
At a tenth of the speed for 4 s, three of three seeds committed half to two thirds of their load 3 to 6 s later.

**Cause.** Counted in the trace, not patched. Being late makes work for the node, which keeps it late. These are its messages in 2 s:

| It gets | Before | 5 s after its recovery |
|---|---|---|
| Appends | 1,141 | 129 |
| Lock calls | 259 | 258 |
| Read-index rounds of other leaders | Under 119 | 1,222 |
| Forwarded lease heartbeats | Under 119 | 808 |
| Heartbeats and checks of coordinators | Under 119 each | 245 and 195 |

It also sends 409 forwarded heartbeats. So this is [the flood of heartbeats](heartbeats-keep-a-cluster-down.md) on a processor, with repeated read-index rounds beside it.

**A possible fix.** That of the heartbeats, and no new read-index round to a follower that has yet to answer the last.

**Test.** `a_node_that_was_slow_beside_a_lost_zone_recovers_in_three_seconds`.
