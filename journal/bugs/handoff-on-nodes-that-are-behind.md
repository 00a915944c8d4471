# A handoff is late on nodes that are behind (open for failovers)

**Found by** a review of [the limits on shards' questions](../late-is-not-lost.md), in the simulator. It has not been tried on real processes. No run had a wrong answer.

**How it showed.** All three nodes of one shard read their peers' work 0.3 s late, and the two shards talk ten times a second. A holder dies, and a fault begins at one of 8 to 11 moments from 1.2 s before its lease ends to 0.9 s after.
Each figure is the latest grant, in seconds after the lease. P4 allows 2.

| Behind | Fault | With every question repeated | Before | Fixed |
|---|---|---|---|---|
| The row's shard | It is cut off from the primary | 1.1 | **2.4** | 1.6 |
| | It is cut off from all other shards | 1.1 | **2.6** | 1.6 |
| | The same, and the primary's leader dies a second later | 1.1 | **3.0** | 1.8 |
| | A cut from the primary, and both leaders die | **2.3** | **3.4** | Not run |
| The primary | The row's shard is cut off from all other shards | 0.7 | **2.1** | 1.6 |
| | Its leader dies | **2.5** | **2.5** | Not run |

With no node behind and a budget of one broadcast a second, the latest grant after the same faults came 0.6 s after the lease. So the budget is not the cause.

**Causes.**

- A question counted as in line for 4 s, even once it had been answered. So the repeats that prepare a second way before the lease ends were left out.
- A backlog lengthens a link's allowance, so a cut passes for a delay for up to 1.15 s.
- Each commit takes 0.6 s, and a failover needs several in a row, as [on slow disks](handoff-on-slow-disks.md). That is older than the other two.

**Fix.** A question now counts as in line only while it is unanswered, and the other node has not been silent for an election timeout.
Either half alone left a grant 2.1 s after the lease. So did a repeat after 1 s instead of 4, and the first half with a review every 0.1 s.

| Refused in `night` | Before | Fixed |
|---|---|---|
| `large-restart`, seeds 0 to 2 | 2,328, 3,540, 2,856 | 2,086, 3,415, 2,833 |
| `large-both`, seeds 0 to 6 | 1,380, 1,113, 2,976, 1,281, 1,053, 1,245, 1,473 | 2,264, 1,028, 2,931, 1,639, 1,127, 1,268, 1,791 |

So it refuses 15% more beside a lost zone. I first left it out for that, but the handoff comes before refusals. No large cluster has run it. In seed 2 of `large-both`, over 2,500 transactions also fail, with the fix or without.

**Tests.** Of the last three in `crates/sim/tests/late_answers.rs`, two failed without the fix. The third has a failover, and is expected to fail.
