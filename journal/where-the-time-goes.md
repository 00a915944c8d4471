# Where the time goes at full size

**The question.** On 183 storage machines with 400 coordinators, how far is a checkout from the least time that these machines could need, and what takes the rest? How many shards suit them?
One machine cannot answer: its packets cost almost nothing, its 400 coordinators lack the cores, and it has no slowest machine among hundreds.

**The answer.** At 300,000 a second a typical checkout takes 2.2 to 2.3 times the limit, and the slowest hundredth 2.8 to 7.6 times. The machines mostly wait. On these hosts the limit for the p99 is itself 100 ms or more.

## Method

cc10109e, not profile-guided, with TLS and `--memory-mib 8192`. Storage machines had 4 cores and were in three zones. The coordinators had 134 more of 4 cores. There were no detached holds, no past orders and no consumer, and only the first night had the workload's cuts.
Each night ran once, and all are listed. Every audit passed, and no lease was lost. It took 234 core-hours.

`scripts/where-time-goes` sampled each machine every 3 s, and sent bare UDP round trips between them. *Other programs* are almost all the tunnel that carries these machines' packets. *Stolen* is time that the hosts gave to others.

**The limit** is a store that takes no time but for packets and syncs. A checkout needs three durable rounds in a row: its locks on two shards, its order on a third, and its verdict. A round is a trip to the leader, the quicker of two trips to its followers, and a sync.
The script draws those from the bare round trips of the same night. So the limit includes the queues that our own packets cause, and the sampler's own wake-ups. With the quickest trip seen between these machines, 2 ms, it would be 14 ms.

## The table

Pairs are p50 / p99 in ms.

| | 60 shards, 150,000/s, 25 s | 60 shards, 300,000/s, 20 s | 360 shards, 300,000/s, 40 s | The same for 50 s, with a zone cut off for about 25 |
|---|---|---|---|---|
| **Checkout** | **30 / 116** | **74 / 758** | **105 / 353** | **175 / 1,895** |
| **Its limit** | **21 / 63** | **34 / 100** | **46 / 128** | |
| Bare round trip from a storage machine (idle: 3.7 / 16) | 3.0 / 27 | 5.3 / 39 | 7.6 / 56 | 9.1 / 56 during the cut |
| Refused | None | 15,324, in one second | 55 | 58,387 |
| A typical checkout's start, lock and commit | 1, 13, 16 | 1, 31, 42 | 1, 59, 44 | 1, 91, 83 |
| The slowest hundredth's | 2, 95, 88 | 1, 784, 177 | 8, 288, 256 | 2, 1,398, 921 |
| Payment | 31 / 111 | 76 / 798 | 105 / 350 | 171 / 1,733 |
| Seat map: one trip and a timestamp | 11 / 46 | 20 / 220 | 48 / 152 | 67 / 760 |
| Checkouts' p99 on the median machine, the ninth decile and the worst | 108, 126, 239 | 758, 826, 916 | 299, 342, 1,185 | 1,878, 2,050, 2,374 |
| Nodes' µs for each transaction: computing, kernel | 272, 252 | 193, 127 | 230, 190 | 242, 183 |

| The night on 360 shards: seconds until machines had finished | Half | 90% | Last | Storage, % of cores until the 90%: computing, kernel, tunnel, disk, stolen, idle | Coordinators | Why the last was last |
|---|---|---|---|---|---|---|
| Loading 60 million rows | 16.5 | 17.3 | 18.1 | 5, 11, 14, 1, 12, 56 | 2, 2, 8, 0, 7, 81 | It took the last task. Tasks go to whoever is free |
| Starting 400 coordinators | 1.3 | 1.7 | 2.1 | Too short to sample | | The same |
| **The night** | 40 | 40 | 40 | **9, 8, 27, 2, 12, 41** | **10, 5, 27, 0, 12, 46** | Its length is fixed |
| The last payments, which take up to 15 s | 14.7 | 17.0 | 23.8 | 3, 3, 12, 1, 10, 71 | 1, 1, 5, 0, 5, 87 | Its host took little. I infer a buyer who waited for one long payment, and then made another |
| Auditing 91 million rows | 4.2 | 4.6 | 5.0 | 7, 4, 12, 0, 11, 65 | 5, 2, 11, 0, 7, 76 | Its host took 1.7 of 4 cores |

## What the machines wait for

- **The oracle.** With 360 shards a lock takes 28 ms longer than with 60, and so does a seat map, while a commit takes the same. Two thirds of the leaders asked through another node, and the meta leader's node also served 24,000 calls a second for shards. [That has changed](oracle-round-trips.md#how-many-leaders-ask-directly).
- **Packets.** The tunnel takes more than Leasehold does, and the load doubles a bare round trip. A durable round takes 21 ms, where its trips and sync take about 14.
- **A core.** The median reactor ran for 42% of the time and stood in the scheduler's queue for 22%, although its machine was two fifths idle. It woke 2,300 times a second, and the WAL's thread 2,500 times for 720 syncs.

## Why the slowest are slowest

- **A starved host.** The six worst coordinators' machines had lost 0.7 to 2.3 cores, where the median had lost 0.3. But the median machine's p99 is near the whole one, so most of the tail is on the storage side.
- **One leader.** On 60 shards, one node whose host took 1.4 cores made 13,275 of the refusals, and kept its shard.
- **Uneven leaders.** On 360 shards 55 nodes led nothing, and 45 led four to six.
- **Repairs at the worst time.** While the zone was away, about 160 replicas began to move and 54 snapshots were sent. When it returned, the meta group went back to it to even out counts, and 12,500 were refused in the next three seconds.
- **Refusals with room to spare.** With the zone away, 28,500 were for a leader's link, 20,208 for calls too late for their lease, and 12,239 for queues. No overload lasted.

## What I got wrong

I expected two shards for each node to beat one for three, since more machines lead. They refused fewer and had a shorter tail, but a longer median.

## After the changes

**The question.** What did the oracle's change, leaders that follow capacity, the longer tolerance and the budget for dials gain at this size? Does a consumer of the whole feed keep up? Do the clients survive a restart of every node?

**A calm checkout is now 1.7 times its limit, where it was 2.3. Nothing else is shown to be better,** and the lost zone still refuses hundreds of thousands.

These were other machines of the same sizes, whose hosts took 14% and not 12%. The new build, a9bd8fa1, is a merge that differs from 2d14266a by a few lines of the ranking. All runs had 360 shards and 300,000 a second, in this order. Every audit passed. It took 305 core-hours.

| Build and scene | Checkout | Its limit | Typical lock, commit | Refused | Leases lost |
|---|---|---|---|---|---|
| New, calm, 40 s with cuts | **91 / 459** | **54 / 128** | 40, 50 | 91, all for a client's own link | None |
| New, on the same data, with a zone cut off for about 25 of 50 s, and a consumer | 173 / refusals | 77 / 518 during the cut | 79, 89 | **365,868** | None |
| New, a third night, with the zone and no consumer, until second 48 | 120-1,150 / refusals | 104 / 579 | | **1.6 million** | |
| The same night's last 27 s, after every node was killed and restarted | | | | **6.6 million.** It made 45,000 commits a second, and did not recover | 1,157 in the night |
| cc10109e on new data, with the zone, 45 s | 242 / refusals | 70 / 184 | 121, 115 | **300,027** | None |

| The calm night: seconds until machines had finished | Half | 90% | Last | Storage, % as above | Coordinators | Cores that the last one's host took |
|---|---|---|---|---|---|---|
| Loading | 20.7 | 22.0 | 23.6 | 5, 9, 13, 1, 18, 54 | 2, 1, 8, 0, 11, 78 | 0.7 |
| The night | 40 | 40 | 40 | 10, 7, 27, 2, 14, 39 | 11, 5, 26, 0, 14, 44 | |
| The last payments | 14.6 | 17.0 | 23.8 | 3, 3, 13, 1, 9, 70 | 2, 1, 7, 0, 6, 85 | None |
| Auditing | 3.7 | 3.9 | 4.6 | 6, 4, 11, 0, 8, 71 | 2, 1, 11, 0, 6, 79 | 0.7 |

The old build refused five times as many here as on the first machines, so the hosts matter more than the builds. The new build had no night with a lost zone on new data, so the two are not fairly compared. It may be worse.
Each night on the same data began worse than the one before, with a p99 of 0.5, 1.2 and 3 s before any fault. [The hosts took more, and leaders had gone back to starved machines](cold-leaders.md).

The consumer had four parts, on four machines. It printed about a quarter of the commits, and **fell at least 40 s behind** in a minute.

## What stands in the way

- **The hosts and the tunnel.** At this load a store that cost nothing would have a p99 of 100 to 128 ms. With a zone away, the slowest hundredth of bare round trips took 80 to 240 ms. Only fewer packets can lower that.
- **A lost zone sets off work that the survivors cannot afford.** About 250 replicas began to move and 93 snapshots were sent, as slow last followers were replaced. That rule suits one slow machine, and not a third of them at once. Read-ahead threads on a tenth of the nodes stood in the queue for over a core.
- **Overload feeds itself.** After the restart the cluster made a sixth of its commits for as long as the load lasted, mostly refusing for `majority` and `lasting_queue`.
- **Leaders stay uneven.** 64 nodes led nothing, with a median steal of one core, and 51 led four to six. Two of those, with little steal, refused the most when the zone went.
