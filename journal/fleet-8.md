# The whole fleet, with 0.5.0

**The question.** Do Tollgate's 183 storage machines refuse nobody while a zone is lost, nodes restart in turn and shards split, at 150,000 a second and then at 300,000? Does a consumer of the whole feed keep up?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

**The answer is no.** Restarts refused nobody at 150,000 a second, and 180 splits refused 40. But a lost zone refused 5% while it was away, at both rates, and put the consumer up to 26 s behind.
Each time the refusals came from a few shards, most of which had one of their two remaining replicas on a starved host. [The run](#all-of-it) is at the end.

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

## All of it

8f70c728, not profile-guided, with TLS and `--memory-mib 8192`. The 400 coordinators had 134 machines of 4 cores, and a consumer had eight parts on eight more. There were 60 million accounts and no past orders.
The first three nights ran in a row on one cluster. It began with a million holds, which lapse evenly over an hour, so about 85% were left in the third. The fourth had new data and no holds.
Each had the workload's cuts, and ran once. It took 464 core-hours.

| Night | Seconds | What happened | Checkout | Refused | Consumer's lag in s: median, worst |
|---|---|---|---|---|---|
| 1. 60 shards, 150,000/s | 0-20 | Calm | 60 / 384 | None | 0.4, 1.6 |
| | 20-56 | A zone is cut off for 30 s | A p50 of 76 | **264,988** | 9.9, **26** |
| | 56-75 | It is back | 66 / 384 | None | 0.3, 8.7 |
| | 75-115 | Twelve nodes restart in turn | 52 / 384 | None | 0.3, 1.5 |
| 2. 150,000/s | 0-240 | From 60 shards to 240, of which the last 24 came after the load | 56 / 473 | **40** | 0.5, 3.8 |
| 3. 240 shards, 300,000/s | 0-25 | Calm, just after the splits | 103 / 2,456 | **50,492** | 0.9, 2.7 |
| | 25-60 | The zone, for 30 s | A p50 of 159 | **530,445** | 7.4, **15** |
| | 60-80 | It is back | A p50 of 131 | **192,726** | 1.6, 4.7 |
| | 80-120 | Twelve restarts | 98 / 2,985 | **80,867** | 1.0, 4.0 |
| 4. 360 new shards, 300,000/s | 0-25 | Calm | 93 / 515 | None | 0.7, 2.5 |
| | 25-55 | The zone, for 25 s | A p50 of 194 | **538,105** | 12.7, **23** |
| | 55-75 | It is back | 144 / 1,020 | 449 | 2.3, **24** |

Those times come from histograms with steps of 5%. Where over 1% were refused there is no p99. The median machine's p99 was 381 in the second night, and a refusal in the others.

| Night | Refused | Steal in cores: median, worst | Audit | Leases lost | Slowest handoff |
|---|---|---|---|---|---|
| 1 | 1.5% | 0.4, 2.4 | Passed | None | 5.05 s |
| 2 | 40 of 36 million | 0.4, 1.8 | Passed | None | 5.01 s |
| 3 | 2.4% | 0.3, 2.4 | Passed | **8** | 5.23 s |
| 4 | 2.4% | 0.3, 2.2 | Passed | None | **Over 20 s,** once |

The eight leases were not traced. Nor was that handoff, which fell into the cut: the report does not tell a lock that stayed from a rival that its shard refused or never answered. No zombie committed.

0.4.0 refused [1.8% and 7.9%](fleet-6.md#the-run) while the zone was away, on other hosts and over two minutes. So at 150,000 a second this run was worse than that one, and at 300,000 better.

### Where the time goes

By [the earlier method](where-the-time-goes.md#method). The limit is a store that takes no time but for packets and syncs.

| | Checkout | Its limit | Storage, % of cores: computing, kernel, tunnel, disk, stolen, idle | Coordinators |
|---|---|---|---|---|
| 150,000/s, calm | 60 / 384 | 39 / 124 | 6, 5, 19, 2, 16, 52 | 7, 4, 17, 0, 20, 51 |
| 300,000/s on 360 shards, calm | 93 / 515 | 52 / 135 | 11, 7, 27, 2, 14, 38 | 11, 5, 26, 0, 14, 43 |
| The same with the zone away, whose machines count as idle | A p50 of 194 | 69 / 361 | 10, 5, 21, 1, 9, 54 | 14, 7, 27, 0, 12, 40 |

| The fourth night: seconds until machines had finished | Half | 90% | Last |
|---|---|---|---|
| Loading | 20.6 | 22.0 | 25.8 |
| Starting the coordinators | 2.2 | 2.7 | 3.0 |
| The last payments | 14.6 | 16.9 | 24.0 |
| Auditing | 6.4 | 7.1 | 8.7 |

### What stands in the way

- **On these hosts no store has a p99 of 100 ms.** The limit is 124 to 135 in the calm. A typical checkout takes 1.5 to 1.8 times its limit, and the slowest hundredth 3 to 4 times.
- **With a zone away, a shard is as slow as the worse of two machines.** In the first night all refusals for overload came from 4 of the 60 shards. Three had a replica whose host took 1.8 to 2.8 of its four cores.
  One of those had no lasting leader for 22 s, since the starved node won twice and resigned. The fourth refused 72,789 for its leader's link, with little steal and no change of leader, and is not explained.
- **No spare replica is ready.** A copy from a leader that is already short takes seconds to tens of seconds, and the first night began none. Five replicas, or a learner in each zone, would let a majority pass over one slow machine. I have built neither.
- **Split shards stay together.** The four quarters of a shard keep its three nodes, so one starved host stops all four. Eight of the third night's nine worst shards were two such families. A new cluster spreads them, and refused nobody in the calm, but it also had no holds and less data.
- **One heir can still take too much.** In the fourth night one node with little steal led the four shards that refused most, and was sending a copy of one.

**What I got wrong.** A third of the fleet refused 4,864 and none, so I expected a small number here. But there are three times as many draws for the worst host, and one bad shard in sixty is on the path of about one checkout in twenty.
A restart of everything was not repeated at this size.
