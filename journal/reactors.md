# A reactor for every few cores

## The problem

A node was one loop that lent shards to workers ([shifts.md](shifts.md)) and sockets to writer threads, and all of them polled
before they slept. At 30,000 transactions a second that was 53-58 `sched_yield` calls for each, and lending a shard's state touched
most of `Replica`. Without any helper, one thread carried a sale night of about 15,000 a second (p50 11 ms, 225 µs).

Unless it says otherwise, a figure is **one run** of 6 s on a 32-core virtual machine that ran nothing else, with three nodes, 12 shards, a
million accounts, no cuts and the data on tmpfs. CPU is all three nodes', for each transaction. Each series had a machine of its own,
so compare only within one.

## What was built

Each *reactor* is a whole `Node` value that has only some of the groups. That needed little of the core: a rule for who owns a
message, mail between reactors, and one mutex around the disk. The first reactor alone decides who the node is.

One trap: the doubt about an old disk must be in the node's *first* WAL write. If each reactor wrote its own, the first one's sync
would move the synced-position marker, and a crash then would leave another's replicas trusted. So the others start with nothing,
and the first writes their records before it mails them.

## Where the sockets go

| Shape | Clients' sockets | Peers' sockets |
|---|---|---|
| Direct | One connection for each reactor | The same |
| Shared | All on the first reactor, which has shards too | One for each reactor |
| Front | All on a reactor that has no shards | One for each reactor |

First series, on a prototype with the old lock table and protocol:

| Checkout p50 / p99 ms; CPU µs | 30,000/s | 60,000/s |
|---|---|---|
| 46b102b | 6.7 / 15.3; 375 | 11.5 / 97; 230 |
| Direct, 2 reactors | 9.5 / 19.8; 226 | |
| Direct, 4 | 5.3 / 14.8; 388 | 87 / 205; 169 |
| Direct, 4, sleeping until 400 µs after a round began | 8.2 / 13.1; 319 | |
| Direct, 8 | | 16.8 / 44; 235 |
| Shared, 4 | 8.7 / 15.2; 325 | 25 / 53; 169 |
| Front and 4 | 5.4 / 10.8; 429 | 16.4 / 33; 203 |

The host took 140 s of processor time during the four runs at 60,000, and 12 s during 46b102b's. Second series, with the new lock table, votes and
ceiling reads. \* marks jemalloc never returning memory.

| | 30,000/s | 60,000/s |
|---|---|---|
| Direct, 2\* | 8.6 / 15.7; 231 | 18% refused; 145 |
| Direct, 4 | 4.6 / 7.6; 410\* | 16.8 / 39.5; 236 |
| Direct, 4, with huge pages\* | | 10.7 / 30.2; 228 |
| Direct, 4, sleeping until 300 µs\* (a busy host) | | 44 / 102; 198 |
| Front and 4 | | **10.2 / 18.1**; 237 |

`checkout --clients 256 --coordinators 4`, on 14 cores with the driver, on disk, for 2-3 s:

| Commits a second; CPU µs | First series | Second |
|---|---|---|
| 46b102b | 32,200; 241 | |
| 1 reactor | 29,800; 127 | 33,200; 113 |
| Direct, 2 | **40,600**; 168 | **44,200**; 155 |
| Shared, 2 | | 36,800; 172 |
| Direct, 4 | 24,500; 322 | 33,200; 260 |
| Shared, 4 | 27,600; 296 | |
| Front and 2 | 34,300; 229 | |

So there is one reactor for every 7 cores, and a front from four of them on. A front can make only so many writes, and with hundreds of
connections nothing shares a packet anyway, so after 128 the node tells clients to connect directly. I did not measure that threshold.
All three shapes are the same code with another number in the hello, which is why no loser had to be removed.

A fourth shape, with the peers' sockets on the front too, would have needed no table of links for each reactor. I could only try it on a
machine with a load of 30-60. It was slower in all three pairs (11,300, 20,800 and 56,300 commits a second against 32,300, 32,600 and 69,000),
and adds four hops between threads to each Raft round.

## Fewer rounds

Each entry costs about a dozen wake-ups, so I tried making fewer. On disk, with a front and 4, 8 s each, under a host that took up to 23 s a run:

| | 30,000/s | 60,000/s | `checkout`, twice | `payment --lock-receipt` |
|---|---|---|---|---|
| As it is | 9.1 / 19.1; 433 | 13.4 / 66; 251 | 38,100 and 32,400 | 20,400 |
| 800 µs between entries; in the sale nights also 300 between the front's rounds | 8.4 / 14.5; 373 | 13.1 / 97, 0.6% refused; 236 | 35,300 and 34,600 | 17,300 |
| 500 µs between all reactors' rounds | 12.4 / 20.5; 302 | | | |

Neither is kept. The first saves a seventh of the CPU and costs payments as much. The second saves 30% for 3 ms of median, and does nothing for capacity,
since a busy reactor's rounds are longer than that anyway.

## Polling, after all

Without polling `hot-row` fell from 1,450-1,670 commits a second to 1,020-1,150. A handoff is a chain of about seven wake-ups. Two runs of 2 s each, on 14 cores
of a quiet machine, with every reactor polling while most of its waits were short:

| Commits a second; CPU µs | No polling | 200 µs | 500 µs |
|---|---|---|---|
| `hot-row` | 1,385 and 1,403; 820 | 1,788 and 1,773; 1,400 | 1,754 and 1,745; 1,970 |
| `payment`, 300,000 accounts | 14,200 and 13,500; 450 | 15,900 and 14,800; 450 | |
| `checkout`, 200,000 accounts | 38,000 and 40,000; 180 | 41,600 and 39,900; 180 | |

The sale night has fifteen reactors on one machine and already spends too much, so only a node that works less than three quarters of a core polls. That keeps the
hot row's gain and gives up the payments' tenth.

In the same runs, prewrites answered to the coordinator again gave 39,200 and 39,600 checkouts and 13,700 and 12,900 payments. Carrying no values either gave 41,000 and
42,900 checkouts, so votes cost the plain checkout about 7%.

## What limits it at 60,000

The series above had a million accounts and lasted seconds. The sale night as defined has twelve million at this rate, and [does not hold](race.md). One profile of 3 s of
it, on disk, about 5 s into a run that was already refusing work, on a machine with other work on a fifth of its cores. Samples are divided by the 60,000 that arrived, of which a sixth or more were refused:

| Threads | Busy, each | µs for each arrival | Of which |
|---|---|---|---|
| 12 shard reactors | Up to 68% | About 120 | 108 in user space, 3 in `pread`, 3 in `send` |
| 6 for flushes and compaction | 43-49% | 46 | Half in the kernel |
| 3 front reactors | About 40% | 21 | 9 in the kernel |
| 3 WAL writers | | 6 | |

No thread was saturated, and the machine was 10% in iowait. At this load the wake-ups no longer matter: user space is flat and mostly waits for memory (`memmove` 16 µs,
`memcmp` 9, the lock table's four largest functions 15). So the likely limit is the time that reactors and syncs wait for the one disk, which three nodes
are compacting on at once. I did not separate reads from syncs. The next things to try are an off-CPU profile, keeping values out of compaction, and eight reactors.

## Wrong guesses

- **That short runs on few accounts show capacity.** I chose the front reactor by them, and they said that 60,000 would hold.
- **That removing the spinning would remove its cost.** On these machines waking a sleeping thread costs 20-40 µs, and a write to a socket
  usually wakes one. A reactor with spare time runs more and smaller rounds, so CPU for each transaction *rises* with the number of reactors: 231 µs
  with two and 410 with four at the same load. The same code needs 145 when it is saturated. The goal of 150 µs at 30,000 and that of a 15 ms p99
  pull against each other, and I chose the p99.
- **That a thread for each core is the aim.** Four reactors on 14 shared cores do no more than one.
- **That clients' connections for each reactor do not pay.** I said so after the first series, whose direct run at 60,000 had met a busy host. With
  two reactors they gain a fifth.
- **That more connections cost only descriptors.** A node that is full refused the second connection of a client that it had accepted, which then took the whole
  node for gone. Such a link now shares the connection that exists.
- **That freshness belongs to a link.** Each reactor has its own table of links, and a peer with another number of reactors answers through another
  table. A restarted replica then got no *fresh* reading of the lease clock from its voters, was elected, and expired live leases. The simulator draws
  each node's number of reactors at each start, and found it in 1 of 2,400 seeds before the change reached main. Whichever reactor takes a message now echoes it.

## Admission control

A node used to refuse once calls had waited over 30 ms for 0.3 s of work. That is also true after a stall, while the backlog shrinks by itself, and behind a
fixed number of busy clients. It now takes the shortest wait of each 100 ms, and refuses when four in a row have risen. In the controller's model, a stall
of 1 s at 70% load costs no refusal.

I did not fold the read-ahead's refusals into the controller. They are a deadline at the head of a queue, and in the 0.4 s that the controller needs, a rebooted
node can queue seconds of disk reads.

## Second round: sockets, cores and pages on a whole sale night

Three nodes and the driver on one 32-core EPYC virtual machine and its disk, at 60,000 a second on 12 million accounts, with values in their own files. The accounts
were loaded once for six runs. Each run restarted the nodes, warmed up for 9 s and measured 16, with no cuts and no audit, so these are shorter than the workload's
minute. Later runs on one load are slower, and the rows are in the order run. None refused anything. CPU is all three nodes', for each transaction.

| First machine: p50 / p99 ms; CPU µs | First load | Second load, on a busier host |
|---|---|---|
| 1 | **Front and 4: 15.5 / 31**; 251 | 8: 19.9 / 41; 236 |
| 2 | 4: 18.4 / 39; 234 | 4: 23.5 / 45; 216 |
| 3 | 8: 19.2 / 43; 261 | **Front and 4: 18.4 / 42**; 246 |
| 4 | 4, small pages: 25.5 / 53; 241 | 4, small pages: 25.8 / 58; 228 |
| 5 | 4, on any core: 22.5 / 61; 235 | 4, on any core: 20.6 / 52; 227 |
| 6 | 4, under a profiler: 21.8 / 51; 238 | 4, never giving memory back: 19.3 / 33; 229 |

| Second machine | First load | Second load, on a busier host |
|---|---|---|
| 1 | 4: 20.7 / 45; 231 | **Front and 4: 24.4 / 41**; 225 |
| 2 | 4, entries not paced: 20.0 / 40; 236 | 16: 28.9 / 65; 249 |
| 3 | 4, clients read once a millisecond: 23.5 / 45; 230 | 4, entries at most 0.8 ms apart: 27.5 / 47; 221 |
| 4 | **Front and 4: 14.9 / 32**; 262 | 8: 30.9 / 63; 241 |
| 5 | 4, syncs not spaced, a busy host: 44 / 112; 234 | 4: 35.0 / 68; 225 |

**The front reactor stays.** I removed it first (462ef0b), expecting its short-run gain to vanish, and had to bring it back. It had the best median on each of the four loads, and the best p99 on three, for up to
13% more CPU. Without it the four reactors are 94% busy, a round takes 0.5 ms, a Raft commit 4 ms, and a reactor gets 450 timestamps a second. With it those are 79%,
0.25 ms, 2.4 ms and 1,200. The driver also spends a tenth less. More reactors do not do the same. Part of the gain may come from the oracle having a reactor without shards; I did not try that
alone. Its calls now travel as `Mail::Call`, which the simulator runs, and no longer by a letter of their own.

**How many.** A power of two under half the cores. On machines of 4 cores with three nodes each, two reactors were no better than one ([the runs](overload.md#the-latch)), so the second
comes at 5 cores. A local cluster gives each node its share of the cores, which keeps the numbers that were measured for 14 and 32. I did not measure a node that has a large machine to itself.

**Huge pages** took about a fifth off the median, and at most 5% off the CPU. Freed memory was first given back within 30 s, which splits pages. The one run that never gave any back had the best p99 without a front, so
it is now ten minutes. The largest node's peak was 1.0-1.1 GiB either way. An idle node takes 57 MiB in place of 18.

**Staying off the disk's interrupts** gave a p99 of 39-51 ms against 52 and 61, which the order of the runs could explain. It is kept for an earlier prototype's 30 ms against 330-365 with stores on tmpfs, and costs one core in 32.

**Polling stays.** `hot-row` on 14 cores did 1,344 and 1,362 commits a second with it, and 1,126 twice without.

**Real-time priority** follows `RLIMIT_RTPRIO`, since a scheduling policy in the unit reaches either the first reactor alone or every thread. I could not raise that limit where I measured, so this path has not been run. Under
`chrt`, 8952d13 had refused nothing in five runs on shared machines.

**The CPU target of 200 µs is missed**, at 225-262 with the front. In a profile without it, reactors are 81% of the nodes' time: 58 in user space and 23 in the kernel, of which 8 wake other threads. Flushes are 11 and
the WAL 3. User space is flat: table lookups 6, `memmove` 6, `memcmp` 3, and the lock table's cache misses about 8. Reading clients on a timer, which gained 12% in a prototype, gained nothing here, perhaps since pacing already
makes entries as large. That prototype also gained 2.5% from fat LTO, and 11% from a profile-guided build, which `scripts/build-pgo` now makes. [night-tail.md](night-tail.md#the-closed-loops-and-the-compiler) times both.
