# A thousand nodes

**The question.** Does a cluster of a thousand nodes start, serve a sale night, and come through a killed meta leader, a lost zone and a restart of everything? What grows with the number of nodes?
One machine cannot answer: 950 processes there never served, for want of cores.

**A thousand machines could not be had.** The pool lent 500 at most, so most of them ran two or three nodes, with a core for each.
An earlier build has [served on 613](fleet-3.md#613-machines-of-one-core).

**The first build's clients collapsed,** since one whose machine fell behind opened connections until nothing else got through.
[With a budget for dials](#with-a-budget-for-dials), a night came through every fault and passed its audit. It refused 1.3%.

## Method

e10d2482 with TLS. 1,002 nodes had `--cores 1` and a shard each, on 468 machines in three zones. The meta group had three machines of 8 cores, and the coordinators 28. There were 10 million accounts and 400 hot buyers.
The hosts were busy: some coordinators' machines lost half of their cores. One storage machine's network failed by itself during the first night. It took 365 core-hours. Every run is listed, and pairs are the checkout's p50 / p99 in ms.

| Run | Result |
|---|---|
| `init` | 5.6 s |
| `status` | **21 s,** all of it the command's own processor time |
| 50,000 a second from 224 coordinators, for 35 s, with cuts | **934,793 refused,** which is 53%. Two live leases were lost. The audit passed, and the slowest handoff took 5.0 s |
| 20,000 a second from 84, with cuts | **About 10% refused,** and three machines had collapsed. It had not ended 90 s after its time, so I stopped it before its audit |
| 15,000 a second from 66, without the six most starved machines, for 125 s: | |
| Seconds 0-28, calm | About 33 / 120, and over a second for three of them. None refused |
| 28: the meta leader is killed, and returns 10 s later | Each second had at least 80% of the usual commits. From 35 one coordinators' machine collapsed, and stayed so |
| About 58-83: a zone of 335 nodes is cut off | The p50 was 70-190. The refusals stayed at that one machine's share |
| 97: every node is killed, and started 2 s later | Commits resumed at 102. **Then all 22 coordinators' machines collapsed,** for about 50 s. 4,874 leases were lost in the whole night |
| Its audit | **247 violations.** The 20 that were shown are locks still held 7 s after the coordinators had finished. None was left a minute later. The report hid the rest, so I cannot rule out a wrong row. It now counts such locks as one |

The last night's collapse also reached the nodes, whose median machine resent 1,000 segments a second. Those locks' requests had most likely [waited in the clients' queues](bugs/violations-without-a-text.md).

## What grows with the number of nodes

| What | Seen |
|---|---|
| A client's redials | A collapsed machine went from 3 resent segments a second to 9,000, and opened 1.1 million connections in six minutes. It was still flooded a minute after its load had ended |
| `status` | It searched all nodes for each group's leader, once for each node. It now finds the leaders once, which I have not timed at this size |
| The chance that a meta replica is replaced | Two of them moved from 8 cores to one, as slow last followers, and the oracle then led there |
| Changes of leader | About seven a second because a node looked slow, even with no load |

The meta leader needed 2.1 to 2.4 cores, of which its reactor had about a third of one.

## A rehearsal

On 183 machines, at 12,000 a second from 36 coordinators, a restart of everything cost 5 s and 23 leases. No client collapsed, and the audit passed.
Killing the meta leader stopped that cluster for 10 s. My script judged who led by a log that also held earlier clusters, so it probably killed two of the three. I did not keep those logs.

## With a budget for dials

**The question.** Do clients that [limit their dials](one-budget-for-dials.md) come through the same faults at this size, and does the audit then pass? Does the meta group stay on its own machines? Can a thousand machines be had now?

**They do, it does, and it stays. The pool again lent 500 at most.** 4b92809c ran one night on new machines of the same sizes: 15,000 a second from 84 coordinators for 190 s, with the workload's cuts and 3 million accounts.
The storage machines' hosts took 7%, and the coordinators' 13%. `init` took 8.5 s and `status` 2.4 s. It took 262 core-hours.

| Seconds | What happened | Fewest commits in a second | The median second's p50 | Refused |
|---|---|---|---|---|
| 0-35 | No fault but the cuts | 13,074 | 35 | 12,162 |
| 35-62 | The meta leader is killed, and returns 10 s later | 13,133 | 33 | 13,987 |
| 62-96 | A zone of 335 nodes is cut off | 12,225 | 56 | 5,334 |
| 96-130 | It is back | 11,439 | 35 | 298 |
| 130-175 | Every node is killed, and started 2 s later. Commits resume after 3 s | 0 | 38 | 6,275 |
| 175-190 | Calm, with a p99 of 101 ms | 13,884 | 31 | None |

The audit of 9.4 million rows found no violation, and no zombie committed. That does not explain the 227 violations which the earlier report hid, and [repeats](bugs/violations-without-a-text.md) found only locks that late requests had taken.
Each handoff took at most 5.0 s, but for one of 9.8 s across the restart. **6,275 leases were lost.** The report does not say whose, or when.

**The refusals without a fault came with two starved clients.** Their hosts took 4.4 of their 8 cores, and a bare round trip from them took 7 to 9 s, which is longer than a lease. The other 26 machines resent almost nothing.
The two also sent twice as many segments as the rest, so a client still adds to the queue in front of it. The median machine's p99 over the whole night was 6.5 s, since the restart alone is 3% of it.

I expected a calm start, since the earlier night had one. But there I had left out the six most starved machines.
