# Between the socket and the shard

The nodes used 450 µs for each transaction of a sale night at 30,000 a second, and 12 cores at 15,000. The aims were 140 µs near capacity, a p99 of 12 ms at 30,000,
and much less at light loads. One small change is kept. **Both aims for processor time are missed**: every large saving that I found costs latency.

## Method

Three nodes, 12 shards and the driver shared an otherwise idle 32-core virtual machine and its disk. The nights had a million accounts and no cuts, so they do not show
capacity as the workload defines it. All passed their audit, and none refused anything.

A throw-away build read its switches from a file, so that variants took turns of 2 s within one night. A pair of times is the checkout's p50 / p99 in ms, each the median over a variant's seconds,
which is kinder than a whole run. A checkout locks over a second before it commits, so a variant's times include some of its predecessor's. Where that matters I give
the mean time of a commit at its node, or of a Raft round. The first night on a machine had the worst p99 at its rate in all three series.

## The counts

| For each transaction, before any change | 15,000/s | 30,000/s | 65,000/s |
|---|---|---|---|
| Calls | 5.6 | 5.2 | 5.1 |
| Log entries | 2.5 | 1.2 | 0.09 |
| Messages between nodes | 8.5 | 3.6 | 0.6 |
| Nodes' questions to the oracle | 1.0 | 0.3 | 0.08 |
| `send`, `recv` | 11.7, 10.8 | 6.0, 5.2 | 1.6, 1.5 |
| Rounds, each with an `epoll_wait` | 9.4 | 3.4 | 0.7 |
| Reactors' context switches | 3.5 | 1.0 | 0.2 |
| Syncs | 0.37 | 0.16 | 0.04 |
| µs in front reactors, shards' reactors, WAL threads | 173, 534, 68 | 94, 309, 32 | 43, 151, 10 |
| Checkout | 6.0 / 10.1 | 8.3 / 12.6 | 20.9 / 35.8 |

Over all variants, shards' reactors cost about 95 µs for each transaction and 50 for each round. A reactor begins a round whenever it has input, so the fifteen are
70-85% busy at any of these rates. Time that is saved elsewhere goes into more rounds.

**The roofline.** With perfect batching the sockets cost only copies, of about 6 KB for each transaction in each direction, and the codec about 5 µs. That is some 10 µs in all.
Saturated on a busy machine, this part took 58 of the nodes' 156: 25 in the kernel, and 33 in user space, where no function had over 1.2. With 400 coordinators nothing shares a packet. A leader
then has 7.9 packets with clients for each transaction, of which 6.0 carry data, and 2.3 with peers. Sockets took 39% of all reactors' time in that shape.

**The median.** A checkout was three durable rounds, not two, since its order row needs a prewrite. At 30,000 each took 2.75 ms: 0.9 outside the node, 0.6 between the socket and Raft, and 1.25 in Raft.
Of that last, the WAL had 1.07. A sync took 0.55, and a write first waits for the one that is under way.

## Fewer rounds

Processor time is that of reactors and WAL threads.

| | Processor time | Cost |
|---|---|---|
| One entry in flight for each shard | −17% at 15,000, −16% at 30,000, −3% at 75,000 | A commit takes 0.45-0.5 ms longer, and a checkout three times that |
| Two in flight, with the next two rows | −5% at 30,000 | About 0.3 ms for each commit |
| Timestamps are asked for only with an entry; calls do not wake a reactor that has one in flight | −1% for the first, and nothing that I could see for the second | The second added 0.3 ms to a Raft round |
| A leader's own sync wakes it only once a follower has answered | −1% | |
| The second follower gets entries with other traffic, or after 3 ms | −3% more at 30,000, and a third fewer messages | A round no longer takes the quicker of two syncs: 0.07-0.15 ms |
| One question to the oracle in flight | Nothing | |
| The front sleeps until 150 µs after its round began | −5% at 15,000, −1% at 30,000 | Up to 0.12 ms for each commit |
| Most of these, and 1.5 ms between entries | −39% at 15,000 | 9.4 / 13.1 against 6.0 / 10.1 |
| No pacing at all | +5% at 75,000 | 19.1 / 42.8 against 17.8 / 39.0 |

None is kept. They lie on about one line, a tenth of the processor time for a millisecond of checkout, and so does [having fewer reactors](reactors.md). The p99 at 30,000 was 10-11 ms by the second series,
so the first row alone would use up all its room. Whoever prefers idle cores can lower `--cores`.

On a slow network the first row is what leaders already do: once a Raft round takes 5.5 ms, both rules leave 4 ms between entries.

## The order of a round

A follower handed an entry to the WAL only at the end of its round, after its own shard's calls and all applying. Each cell has the checkout and the mean Raft round in µs, in two nights,
of which the second mailed frames as described below.

| | 30,000/s | 75,000/s | 90,000/s |
|---|---|---|---|
| As it was | 6.9 / 10.3, 1,194; 6.9 / 10.5, 1,218 | 15.5 / 31.6, 2,676; 13.2 / 22.4, 2,259 | 19.6 / 34.9, 3,234; 20.5 / 41.0, 3,411 |
| An early write | 6.8 / 10.6, 1,158; 6.4 / 9.7, 1,129 | 15.0 / 29.3, 2,755; 13.0 / 20.6, 2,101 | |
| Followers apply in a round of their own, each 5 ms or 16 KiB | 6.8 / 10.4, 1,162; 6.5 / 10.1, 1,170 | 16.4 / 32.3, 2,706; 13.2 / 22.5, 2,074 | |
| Both | 6.9 / 10.3, 1,151; 6.4 / 9.8, 1,151 | 14.6 / 28.3, 2,443; 13.3 / 23.2, 2,128 | 18.1 / 31.1, 2,729; 19.1 / 39.9, 2,860 |
| Late applying, and a whole round for peers before the calls | 6.8 / 10.5, 1,154; 6.3 / 9.6, 1,126 | 15.3 / 31.7, 2,314; 13.3 / 21.6, 2,026 | |

None is kept. The early write is the one to time next, in whole nights, and the history has it as "Hand a follower's entries to the WAL before the rest of the round".
It had the better median in all four nights and a p99 about 7% lower in three, which is near what turns differ by anyway. It costs 1% of the reactors' time. Late applying gained the checkout nothing by itself, and with it
the simulated new leader in `crowds.rs` refused one transaction, which that test forbids.

## Calls between reactors

The front decodes calls and mails them. Each was measured three times for the mailbox's bounds, copied under its lock, and put through its connection's queue, which was then shrunk. Now it is measured
once, and queued only behind a backlog. Those functions had about 1.5% of the reactors' samples, and now have 0.8%. I did not time that by itself.

I then guessed that most of the front's decoding was waiting for memory that another core had freed. So I had it read only a call's heading and pass the frame on, and had replies come back encoded.
The history has that as "Mail calls and replies between reactors as frames".

| Decoded; as frames | Front, µs | Shards' reactors, µs | Whole run |
|---|---|---|---|
| Both at once on a busy machine, user time, three spans | 16-17; 10-11 | 102-105; 107-110 | |
| 30,000/s | 96; 94 | 292; 312 | 6.9 / 11.0; 6.6 / 10.7 |
| 75,000/s, where the first was the machine's first night | 37; 36 | 131; 140 | 16.1 / 50.6; 13.2 / 24.0 |
| 90,000/s, for 30 s | 31; 28 | 112; 120 | 18.6 / 43.4; 18.9 / 53.0 |

The guess was wrong: the work only moved, to the threads that limit capacity. Prefetching the frames changed nothing. It may be quicker below capacity, but one night each does not show that, and it gives
scoped certificates a path of their own. It is not kept.

## The rest

| | Result |
|---|---|
| No front, at 65,000 | 28 / 48 against 21 / 36, for 174 µs of reactors against 194 |
| A front and 8 reactors at 75,000; and 12 at 65,000 | 27 / 58 against 18 / 31; 24 / 47. Reactors waited 4-7 times as long for a core, while seven were idle |
| Each reactor pinned to a core, at 75,000 | 15.4 / 28.4 against 17.5 / 30.6. Not kept: nodes that share a machine would choose the same cores |
| Scheduler slices of 0.2 or 20 ms; Reno in place of BBR | Nothing |
| One codegen unit; and fat LTO. All three builds at once on a busy machine | 3% and 4.5% less user time in reactors, and under 1% less in all, for longer builds |
| Keys and values as slices of the frame | Not built. All allocation in decoding is about 1% |
| An entry encoded once; less work in raft-rs | Not built. An entry's bytes are shared already, and no function of Raft's had over 0.3% |
| A front on a machine with four cores | Undecided: its one run on separate machines lost too much time to their hosts |

At 90,000 a second the nodes used 171 µs: 31 in fronts, 112 in shards' reactors, 7 in WAL threads and 21 for flushes.
