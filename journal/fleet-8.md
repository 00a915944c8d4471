# The whole fleet, with 0.5.0

**The question.** Do Tollgate's 183 storage machines refuse nobody while a zone is lost, nodes restart in turn and shards split, at 150,000 a second and then at 300,000? Does a consumer of the whole feed keep up?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

## A third of the fleet

**The question.** Does the whole scene run, and how long do splits take under load? What do the fixes for a lost zone, an overload and the consumer gain on the same machines?
66 nodes are the fewest at which the meta group has machines of its own, as it has at full size.

4b92809c, with TLS, 400 coordinators on 47 machines, and 21 million accounts. Every run is listed, and pairs are the checkout's p50 / p99 in ms. Hosts took 0.4 to 0.6 of the median storage machine's four cores, and 2.2 to 2.5 of the worst's. Every audit passed, and no lease was lost. It took 85 core-hours.

| Shards, and rate | Scene | Checkout | Median machine's p99 | Refused |
|---|---|---|---|---|
| 21, 52,500/s | 130 s with 50,000 holds: a zone cut off for 25 s, eight restarts, and splits | 71 / 753 | 728 | 6,889, all in the cut's first 8 s |
| 42, 105,000/s | Calm, 20 s | 123 / 651 | 443 | 936 |
| 63 | The same | 92 / 2,296 | 2,191 | 11,613, for a leader's link |
| 126 | The same | **74 / 404** | 201 | None |

So two shards for each node suit that rate, although I expected fewer to have the better median. One part of a consumer was 5 to 15 s behind at 52,500 a second.

**Each split took 11 s,** since a shard with holds [waited for a quiet moment](splits.md#decisions) that never came. From 60 shards to 240 would have taken over half an hour.

### What the fixes gain

The same sizes on new machines, with three more for a consumer in three parts. 4c76cb8f has a leader that [waits for its last follower](a-lost-zone.md), shards' [questions within a budget](late-is-not-lost.md), and a feed that [reads each shard at its own pace](keeping-up.md).
They were not timed apart here. Hosts took 0.4 to 0.5 cores of the median machine, and 1.9 to 2.4 of the worst. Every audit passed. It took 86 core-hours.

| Build, shards and rate | Scene | Checkout | Refused | Slowest handoff |
|---|---|---|---|---|
| 4c76cb8f, 126, 105,000/s | A zone is cut off for 25 s | A p50 of 95 before, and 120-280 during | **4,864,** and 239 in the next 18 s | |
| | Then every node is killed, and started 2 s later | Whole again after 16 s | 337,000, and 404 leases were lost | 9.7 s, across the restart |
| 4b92809c, the same on new data | The zone | A p50 of 200 | **762,457.** It had not recovered 20 s after the cut | **19.7 s** |
| 4c76cb8f, 21, 52,500/s | 130 s with 350,000 holds: the zone, and then 63 splits | 65 / 681 | **None** | 5.3 s |

A split took 1.3 s. The consumer's median lag was 0.7 s, and its worst 3.5 s at the cut and 10.2 s across the restart.

## The small fleet

**The question.** What do [the twelve machines](fleet-7.md) hold with those fixes, with 24 shards and with four? Do they refuse anybody at 30,000 a second with each zone cut off in turn?

4c76cb8f, by that page's method, with one run of each. These hosts took far less than those did, so the two pages do not compare. Every audit passed, and no lease was lost. It took 23 core-hours.

| Shards | Rate | Refused | Checkout | Steal: median, worst |
|---|---|---|---|---|
| 24 | 30,000 for 110 s, with each zone cut off for 18 s | **None** | 66 / 487 | 0.1, 1.3 |
| 24 | 40,000 for 60 s | **None** | 53 / 116 | 0.1, 0.5 |
| 24 | 60,000 for 20 s | 3 | 121 / 1,481 | 0.1, 2.0 |
| 4, with 0.4.1 | 40,000 for 20 s | 74,016 | A p50 of 112 | Not read |
| 4 | The same | 38,300 | A p50 of 79 | 0.1, 0.7 |
| 24 | 80,000 for 20 s | 395,464. It made 56,000 commits a second | A p50 of 1,720 | 0.2, 1.8 |

The median machine's p99 was within 1% of the whole one. **So these machines carry about 60,000 a second, and the goal of 80,000 is missed.** The refusals there are for the nodes' own queues.
With 400 clients each call has a packet to itself, and [packets are what stands in the way](a-nodes-wake-ups.md#what-stands-in-the-way).
