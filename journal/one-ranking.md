# One measure and one ranking

It replaces the rules of [sick-nodes.md](sick-nodes.md), [steal-time.md](steal-time.md) and [piled-leaders.md](piled-leaders.md), and the moves of leaders in [planning-by-load.md](planning-by-load.md). [The manual](../docs/replication.md#who-leads) has today's rules.

## The problem

Six nodes in three zones, 12 shards, 30,000 a second. One node ran for 6 ms in every 20, and then another zone fell silent. 0.4.1 refused 276,000 to 417,000 of 1,080,000, with processor time to spare.

- A stall of 14 ms was under the 15 ms that counted, so the node was slow only once its calls waited 0.1 s. It then got its shards back from whoever was overloaded.
- Elections followed the map's order, so it inherited shards too, and kept them for 5 s.
- Steal time took 10 s to count, and load a minute.

## The measure

A node's delay is a sum of times, so lost processor time had to become one.

| Option | Verdict |
|---|---|
| The longest stall, as before | 14 ms for the node above, and 5 ms for a host that takes half in slices. Both are under the margin. |
| The mean wait that stalls add to a random arrival | On paper 4.9 ms for that node, 1.3 ms for that host, and 3.2 ms for a noisy host that should keep its leader. Wrong order. |
| **What the loss adds to 40 ms of work** | 93, 40 and 8 ms. Steal time and stalls become one number, and the margin of 15 ms falls at 28%. |
| A calibration loop, for a processor that is merely slower | Not built. It says little about caches or a busy sibling thread, and needs a new field. |

Stalls count only if they exceed one and a half times the work between them. A thread that shares a core with its own node's packets loses up to half, and its successor would too.

The design was to stop telling sickness from load, and try a follower whenever calls wait. That did not survive whole. With one number, a shard that is merely hot tries every replica in turn, and again whenever their rests end.
So the queue is a term of its own: the busiest shard of a thread stays while the others leave, and a shard that is alone is tried once. A processor that is merely slower shows only there.

## Elections

| Option | Verdict |
|---|---|
| Each follower ranks itself against the other | Not built. Two that disagree stand together, or both wait. |
| Followers report what they have been named for, and leaders answer that | Not built. All of a zone's leaders would switch at once, and back, and it sticks at 2, 1, 0 along a chain. |
| **Each leader works out its whole zone's heirs** | It needs only the greetings. A short search passes earlier heirs on to make room. In the unit test every survivor stays within the even share, from 3 to 30 nodes. |

The name is one new field in a heartbeat, and only orders the timers, so the failover's budget is unchanged. Transfers use only fields that format 7 has, so one mechanism serves a mixed cluster.

## What each step gained

Simulated nights, one seed each. [a-cost-for-work.md](a-cost-for-work.md) has the model.

| Scene | Before | With the ranking |
|---|---|---|
| A slow node | 2% refused, slowest 2.9 s | None, 0.7-1.0 s |
| A silent zone | Survivors lead 3, 2, 4, 3 | 3, 3, 3, 3 |
| Both | 6% refused | None. The p99 is 66-94 ms while they last |
| A shard with 40% of the load | | No change of leader |

| Step | By itself |
|---|---|
| Shed the next shard after 0.6 s and not 2 s, unless the queue drains | A node at a quarter of the speed, beside a lost zone: 199 refused and 3.0 s became none and 1.9 s. The map's heirs changed in between too. |
| Three windows and not six, once calls wait 0.1 s | The slow node's slowest checkout fell from 1,013 ms to under 1 s |
| Round trips only with nodes that share a group | A zone 70 ms from the two others leads none of 12 shards, and the median checkout takes 13 ms. A node of its own zone had made it look near. |
| A leader that wakes from a pause is not congested | One of two paused nodes had been barred for six minutes |

## On real processes

The cluster of the problem, on 32 otherwise idle cores, at 06a012d2. That build also has I/O threads, the one queue and the cheaper last follower, so the gain is not the ranking's alone. It did not run in turn with 0.4.1. Every run is here.

| Scene | Refused | Slowest, ms | p99 before, and during | Changes of leader |
|---|---|---|---|---|
| No fault | 0 | 56 | 26, 27 | 0 |
| A slow node | 0 | 1,198 | 26, 30 | 2 |
| A silent zone | 0 | 774 | 22, 29 | 10 |
| Both | 0 | 1,569 | 42, 223 | 15 |
| Both | 0 | 1,583 | 27, 93 | 13 |
| Both | **3,542**, in two seconds | | 34, 89 | 16 |

The logs of the last run were not kept, so its cause is unknown. On 16 cores beside heavy builds, at 12,000 a second, five runs refused nobody. But two of them had leaders leave healthy nodes as slow: three times, and up to six.

`scripts/sick-node --rate 5000` had its usual p99 back after 2 s. The node then rested, so its slow disk and network met no leader. Of 40 `straggling` seeds three fail, each with a processor that is merely slower.

## What it costs: elections in the `sick` seeds

The aim was no more than before. It is missed by 2%. Each row is seeds 0 to 1,499, and unrelated changes move the total by about 200.

| Build | Elections | For a slow node | To even the counts |
|---|---|---|---|
| Before | 18,129 | 922 | 2,497 |
| First version, and no evening at once while a replica is away | 18,702 | 1,206 | 2,542 |
| Instead 3 s more probation after an outage | 18,722 | 1,225 | 2,443 |
| Instead no evening unless some node leads two fewer | 18,799 | 1,236 | 2,485 |
| **Instead 5 s to settle and not 4, waived only for a starved processor** | 18,547 | 1,102 | 2,602 |

I expected to win the elections back from the evening of counts, and three attempts gained nothing, so they were taken out. A delay only saves a transfer if the node fails again meanwhile.
The rest is the purpose of the change: a starved node no longer keeps a group through a spell of a few seconds, and the group later returns.

## What I got wrong

- **A fleet with heavy steal passed shards to and fro.** One left a long queue, met a host that took a third, and went back 7 s later because the first node now looked idle. A replica now tells half the queue that it had, while it rests. That has not run on a fleet yet.
- **The meta group left a queue that was not its own,** and 16,571 buyers were refused in the next second. It now stays while any shard is led beside it.
- **A node's memory of its sickness stopped it relaying** for five minutes, since flow control read the same field. That now also needs its present delay.
- **Any follower that looked quick relieved a slow leader.** One whose link had filled at a stroke had only an outage on record. It now does so only if it is the last follower.
- **A quick exit showed an old bug.** The starved node was left as a follower 8 MB behind. [All of that was then sent at once](bugs/backlog-for-a-silent-peer.md).
- **It did not shrink the code.** The guesses and the meta group's balancer went, and the census came. With tests, the three crates have about 170 lines more.

## Open

- A processor that is merely slower is found by its queue, in 1.5 to 2 s. At a quarter of the speed some checkouts then take over 1.5 s. `drawn_nights_refuse_and_delay_nobody_and_change_no_leader_needlessly` is expected to fail.
- It ignored how full a follower is. [leaders-follow-capacity.md](leaders-follow-capacity.md) amends that.
- The late handoffs on starved, stuttering and slow-disk nodes are unchanged, and their tests still fail. There every replica is equally slow, so no choice of leader helps.
- An operator's order of zones [has since become a term](regions.md).
