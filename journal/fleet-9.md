# The whole fleet, once late is no longer taken for lost

**The question.** Do Tollgate's 183 storage machines still refuse anybody in a lost zone, once the store stops reacting to lateness? [0.5.0 refused 5%](fleet-8.md#all-of-it), at 150,000 a second and at 300,000.
Is a live lease lost when every node is then killed and started, and does a consumer of the whole feed stay within 5 s?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

**They still refuse, about 2% while the zone is away.** Most of that is for leaders' own queues on starved machines. Every audit passed, no zombie committed, and every handoff was on time.

| Goal | 0.5.0 | Now | |
|---|---|---|---|
| None refused at 150,000/s with a million holds, as a zone is cut off and returns | 264,988 | 93,305, and 26,001 afterwards | **Missed** |
| The same at 300,000/s | 5-6%, and up to 3% afterwards | 2.0%, and 0.9% | **Missed** |
| A p50 within twice its limit then | 194 against 69, with no holds | 316 against 110 | **Missed** |
| No live lease lost when every node is killed and started | 404, on 66 nodes | None on 66. On 183, [ten of one starved coordinator](#the-ten-leases) | **Missed** on 183 |
| Whole again in 15 s | 16 s, on 66 nodes with no holds | Commits were back after 18 s, and refusals lasted 29 s | **Missed** |
| Each handoff and lease on time, or traced | One over 20 s and eight lost, not traced | 36 handoffs in four nights, the slowest 5.02 s. The ten leases are traced | Met |
| The consumer under 5 s behind in a lost zone | 26 s | 12 s and 16 s | **Missed** |

Each night ran once, on other hosts than 0.5.0's, and this round's changes were not timed apart here. So the table does not say how much of the gain is the code's.

## Method

As in [the last run](fleet-8.md#all-of-it): machines of 4 cores in three zones, TLS, `--memory-mib 8192`, 400 coordinators, and the workload's cuts. The builds were not profile-guided. Each night had a new cluster, so no shard had split.
The zone was cut off for 30 s. In both whole nights that took about 4 s to begin and to end, and the meta leader was in another zone. Nodes were killed within 0.1 s of each other, and started 2 s later.

Pairs of times are the checkout's p50 / p99 in ms, from histograms with steps of 5%. Where over 1% of checkouts were refused there is no p99. *Steal* is the cores of four that a host took, on the median storage machine and the worst.
The consumer's lag is each second's worst, as a median and a maximum.

The benchmark now [says](../docs/benchmarks.md#reading-a-report) whose lease was lost, why a handoff was late, and which shards each failure touched. Its workers detach the holds, which takes 14 s for a million and took its leader 107 s.

## The rehearsal

**The question.** Does the whole scene run, and does it show a plain bug first? 66 nodes are the fewest at which the meta group has machines of its own.

ea5388d9, with 21 million accounts, 350,000 holds, the coordinators on 47 machines, and a consumer in three parts. No lease was lost. It took 57 core-hours.

| Shards, and rate | Seconds | What happened | Checkout | Refused | Consumer's lag in s | Steal |
|---|---|---|---|---|---|---|
| 21, 52,500/s | 0-15 | Calm | 63 / 424 | None | 0.5, 1.5 | 0.5, 2.0 |
| | 15-47 | The zone, without the meta leader | 89 / 658 | **None** | 0.6, 2.5 | 0.2, 1.9 |
| | 47-70 | It is back | 66 / 332 | None | 0.5, 0.8 | 0.5, 1.8 |
| 126, 105,000/s | 0-19 | Calm | 103 / 725 | None | 0.8, 1.4 | 0.5, 2.3 |
| | 19-51 | The zone, with the meta leader | 204 / 4,001 | **29,278** | 1.3, **6.3** | 0.3, 2.4 |
| | 51-80 | It is back | 225 / 1,368 | 226 | 1.3, 2.4 | 0.5, 2.3 |
| | 80-110 | Every node is killed and started | A p50 of 385 | **860,528,** nearly all within 19 s | 3.6, 13.8 | 0.6, 2.3 |

**The second night refused more than [the last rehearsal](fleet-8.md#what-the-fixes-gain),** which refused 4,864 and 337,000. That one had no holds.

One heir made nearly all refusals of the cut, in seven seconds. Its host took little, but it needed as much processor time for 11,000 calls a second as another did for 24,000. It led two shards, inherited two more, and kept three while its queue was 2.7 s long. Two of those had a follower with a queue of under 20 ms.

It showed one plain bug. Three seconds after the restart the meta group began to move replicas only to even the counts, many back to the starved nodes that replicas had just left. That was fixed before the whole fleet ran.

## All of it

96a49ba8, with 60 million accounts, a million holds, the coordinators on 134 machines, and a consumer in eight parts. It took 254 core-hours, of which 92 were for starting the machines.

| Shards, and rate | Seconds | What happened | Checkout | Refused | Consumer's lag in s | Steal |
|---|---|---|---|---|---|---|
| 60, 150,000/s | 0-20 | Calm | 60 / 445 | None | 0.7, 1.2 | 0.5, 2.7 |
| | 20-54 | The zone | A p50 of 77 | **93,305,** or 1.8% | 3.4, **12** | 0.2, 2.4 |
| | 54-75 | It is back | 93 / 4,001 | **26,001** | 1.0, 4.6 | 0.6, 2.2 |
| 360, 300,000/s | 0-20 | Calm | 119 / 762 | 28 | 1.5, 2.3 | 0.4, 2.2 |
| | 20-54 | The zone | A p50 of 316 | **205,803,** or 2.0% | 9.7, **16** | 0.3, 2.7 |
| | 54-81 | It is back | 185 / 5,630 | **70,603** | 2.6, 5.5 | 0.4, 2.7 |
| | 81-115 | Every node is killed and started | A p50 of 424 | **3,069,175** | 10.5, 23 | 0.4, 2.5 |

| Refused attempts, with the hot sale's, in thousands | The leader's queue | Its link | `majority` | The client's link | No answer in time |
|---|---|---|---|---|---|
| The zone at 150,000/s | 90 | 5 | 0.1 | 0 | 0 |
| The zone at 300,000/s | 123 | 22 | 62 | 3 | 3 |
| The restart | 3,096 | 50 | 15 | 1 | 107 |

### The ten leases

All were held by one coordinator, and had begun in the two seconds before every node was killed. Its host took 2.4 to 3.1 of its machine's four cores. It had no answer from their five primaries for 4.6 to 5.3 s, although nodes were away for 2 to 4.3 s.
It later stood still for 6 s itself, and heard of nine of the losses only 17 to 36 s after the kill. So it did not keep reaching its primary, as P5 asks. The other 399 coordinators lost none.

No lease was lost in a cut, and no handoff was late. The last run's eight leases and its late handoff did not recur, so their causes are still not known. No handoff spanned a restart here. On one machine such a one took 8 s, and the lock had stayed.

### Where the time goes

By [the earlier method](where-the-time-goes.md#method). The limit is a store that takes no time but for packets and syncs, with the bare round trips of the same seconds. The machines of the lost zone count as idle.

| | Checkout | Its limit | Storage, % of cores: computing, kernel, tunnel, disk, stolen, idle | Coordinators |
|---|---|---|---|---|
| 150,000/s, calm | 60 / 445 | 39 / 162 | 6, 5, 19, 2, 17, 52 | 7, 5, 17, 0, 22, 49 |
| The zone away | A p50 of 77 | 40 / 203 | 6, 4, 15, 1, 10, 65 | 8, 5, 17, 0, 18, 53 |
| 300,000/s, calm | 119 / 762 | 63 / 180 | 11, 8, 28, 2, 15, 36 | 11, 5, 25, 0, 15, 43 |
| The zone away | A p50 of 316 | 110 / 535 | 11, 6, 20, 1, 13, 49 | 14, 7, 24, 0, 19, 37 |
| After the restart | A p50 of 424 | 99 / 467 | 14, 8, 30, 1, 15, 32 | 17, 7, 27, 0, 15, 34 |

In the first night a typical checkout's lock took 34 ms and its commit 39, and the slowest hundredth's took 1.7 s each. In the second they took 85 and 103 ms, and 3.2 and 6.9 s.

| The second night: seconds until machines had finished | Half | 90% | Last | Storage until the 90%, as above | Why the last was last |
|---|---|---|---|---|---|
| Loading | 18.6 | 20.1 | 22.4 | 6, 5, 13, 1, 15, 60 | Its host took 1.0 cores |
| Detaching the holds | 13.6 | 13.9 | 14.2 | 7, 7, 23, 4, 19, 40 | Its host took 2.3 |
| Starting the coordinators | 1.8 | 2.1 | 2.9 | 5, 3, 17, 1, 15, 59 | Its host took 2.2 |
| Shards serve after the nodes' start | 4.0 | 8.3 | 14.9 | | [Its leader was replaying its log](#what-stands-in-the-way) |
| The last payments | 10.9 | 15.2 | 21.9 | 4, 3, 15, 1, 10, 67 | Its host took little. I infer a buyer who waited for a long payment, and then made one |
| Auditing 130 million rows | 11.8 | 13.4 | 15.9 | 6, 4, 14, 0, 19, 58 | Its host took 1.6 |

### What stands in the way

- **A shard whose two remaining machines are starved.** At 150,000 a second two of the 60 shards made 99.9% of the cut's refusals, all in seconds 24 to 38. Their hosts took 2.6 and 2.0 cores, and 1.6 and 0.8. In both the more starved node won the election.
  The first led for 14 s with a queue of up to 2.8 s, while its follower's stayed under 0.4 s. The second tried to hand over, which failed and left the shard with no leader for 2.6 s, and then led for 9 s. Refusals ended about when each gave way.
  Those after the return were on two shards whose three hosts all took 0.5 to 1.9 cores.
- **At 300,000 a second there are many such.** Hosts took 1.5 cores or more from 17 of the 122 remaining machines, which had a replica of 95 of the 360 shards. Those shards made 78% of the refusals for overload.
  Four of the ten worst had a replica on one machine. The 62,000 for `majority` are a last follower that cannot carry the log, and twelve slow followers began to move in those 34 s.
- **A restarted leader replays its log behind the calls that wait for it.** A leader serves only once it has applied its log, and 127 of the 360 shards did not within 5 s. The last applied 160 to 370 entries a second for 10 s, while its followers applied 800 to 1,400. Its reactor was fully busy with 16,000 to 67,000 calls a second.
  Once it served, that node had a queue of 4 s for another 10 s. For six of those its reactor was full, with few commits and about 1,000 new calls a second. I infer that it was working through calls that their clients had given up.
  In seconds 86 to 93 the fleet took 2.9 million calls a second for 69,000 commits. In the calm it takes 1.8 million for 236,000.
- **The reactor waits for a core.** With the zone away the median one ran for 53% of the time and stood in the scheduler's queue for 27%, on a machine with a core idle. The systemd unit allows real-time priority, which [once cut that wait to 1%](fleet.md).
  I meant to run a third night with it, but these machines do not permit that limit to be raised. So it is not measured.
- **The hosts and the tunnel.** The limit's own p99 is 162 to 535 ms.

### The consumer

It reads from leaders, by the same routes as transactions, and I found no wait for a dead connection. In the rehearsal's first night a lost zone put it 2.5 s behind. In the first whole night it said that it was waiting for the two shards that refused, and it caught up 4 s after the last of those had changed its leader.

But it was 12 s behind a leader whose queue was at most 2.8 s, so an overloaded leader gives the feed less than it commits. One suspect is the room for large answers, which still takes a late follower for a full link, and drops a client's waiting pages when it has been late by 1 s.
That is not shown. On a free link, a consumer that stood still for 1.3 s went on at once in seven tries. Four runs beside a follower that was 250 ms away put it 12 to 24 s behind, but other work had swamped that machine, so they prove nothing.
One of them found [another bug](bugs/feed-after-a-large-commit.md).

## What I got wrong

After the rehearsal I blamed the restart's refusals on the copies, and did not look at when each shard began to serve. There, 19 of the 126 had taken over 5 s. So the replay could have been found before the whole fleet ran.
My first script gave the coordinators an operator's certificate, so every call went into the audit trail. A trial on one machine caught that.
