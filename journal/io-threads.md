# Threads for clients' sockets

## The problem

On the fleet one thread of each leader was the limit, while most of the machine's four cores idled. That thread read and wrote the sockets of 400 clients, did their TLS, looked rows up in tables, and ran the shard.
The front reactor ([reactors.md](reactors.md)) did not help there: it needed nine cores, and was bypassed above 128 connections.

A profile of 0.4.1's one thread, in µs for each transaction of a sale night, with TLS and 400 clients:

| | 5,000/s | 20,000/s | The prototype below, 30,000/s |
|---|---|---|---|
| Kernel: network and epoll | 96 | 5.4 | 0.5 |
| Waking threads, page faults, the loop | 23 | 2.2 | 1.6 |
| TLS and codec | 14 | 4.6 | 0 |
| Row lookups | 17 | 13.0 | 3.1 |
| Scans | 4.7 | 5.4 | 2.6 |
| Applying, node, Raft | 19 | 5.7 | 5.5 |
| The shard's logic | 18 | 13.2 | 11.7 |
| All | 192 | 49 | 25 |

The thread is 96% busy at both rates, so **its busy share is not its capacity**. At 20,000 the followers had already taken most clients' sockets over.
What must stay on the ordering thread is about 18 µs with one shard and 30 with many, so threads can gain at most about 2.3 times.

## The prototype

[patches/io-threads-prototype.patch](patches/io-threads-prototype.patch) and [patches/applying-thread.patch](patches/applying-thread.patch) apply to 0.4.1, with a variable for each part. The second is unsafe with splits and snapshots.
[patches/dense-driver.patch](patches/dense-driver.patch) puts many clients in each driver process, caps holds at 3 s and lets the rate grow in each second. A *ramp's* capacity is its last two seconds with no refusal and a p99 within the limit, which is kinder than a steady minute.

On 14 cores of a busy machine, with 8 shards on one thread. Thousands a second at a p99 of 100 ms, three rounds in turn:

| | Capacity | Median against 0.4.1 |
|---|---|---|
| 0.4.1 | 13.4, 11.5, 15.6 | |
| Two I/O threads | 15.6, 16.8, 13.4 | 1.17 |
| A thread for peers' sockets | 16.8, 15.6, 15.6 | 1.17 |
| io_uring | 11.5, 12.4, 13.4 | 0.93 |
| Both kinds of thread, and lookups on them | 19.6, 18.2, 18.2 | 1.36 |
| The same, with a third of the clients at each replica | 21.2, 19.6, 19.6 | 1.47 |

| Added alone to both kinds of thread, at 6,000/s | The shard's thread, µs | I/O threads, µs |
|---|---|---|
| Nothing | 113, 113, 109 | 136, 133, 141 |
| **Row lookups on the I/O threads** | **98, 100, 97** | 158, 166, 167 |
| Scans on them | 115, 111, 107 | 142, 145, 148 |
| io_uring | 116, 111, 114 | 136, 130, 131 |
| Applying on a thread, which takes 13 | 108, 107, 112 | 139, 138, 144 |
| Chains by tag in the overlay | 114, 110, 112 | 139, 140, 142 |

On twelve machines of four cores it held 60,000 a second where 0.4.1 held 40,000. But threads that are always on cost too much elsewhere:

| | 0.4.1 | I/O threads | And the peers' thread |
|---|---|---|---|
| `hot-row`, commits a second | 677, 513, 711; 638, 591, 637 | 590, 421, 508 | 321, 203, 269 |
| p50 at 300/s, ms | 6.7, 5.6, 5.7 | 7.1, 5.3, 8.7 | 7.2, 8.0, 8.5 |
| Nodes' CPU at 300/s, µs | 1,911, 2,003, 1,912 | 2,348, 2,102, 2,417 | 2,635, 2,585, 2,821 |

With a quarter of the cores stolen it held 9,400 and 10,400 a second, against 16,700-18,400 for 0.4.1 in neighbouring runs with less steal. That is no fair pair.

## What was built

Clients' connections are in *sets*, one for each I/O thread. A set has its own epoll, posts calls to the reactors' mailboxes, takes replies from its own outbox, and sees only a copy of the node's identity, format and map.

**A set moves, and a connection never does.** The set is behind a lock, and its epoll is nested in that of whichever thread serves it. So a move is two system calls however many connections there are.
Each direction has one queue whoever runs, so order needs no protocol. Moving single connections would have needed a fence from every reactor, and an `epoll_ctl` twice for each.
The price is one more `epoll_wait` in a round that has clients' input: 0.5% of a reactor under `payment`.

**When.** The sockets leave once rounds of 0.4 ms or more have taken most of five 10 ms windows in a row. They come back after a second in which the first reactor and the threads together worked under 1.25 cores.
I chose those figures from the runs below, and did not search around them.

**A stalled I/O thread.** A set that has not been served for 100 ms is served by any reactor that can take its lock, and a reactor that cannot stands still. So health needs no second measure: the reactor's own hold-up shows it.
On three nodes under 0.4.1's driver I stopped one such thread with `ptrace`. Stopped in its sleep for 7 s, its node stayed healthy. Stopped in a system call on a socket, its node stopped answering, and its shards were led elsewhere. No lease was lost, nothing was refused, and the slowest checkout took 643 ms.

**No call is dropped.** The mailbox used to drop calls past 64 MiB, heartbeats too. Now sockets are not read instead, and those for heartbeats last.

**Lookups** carry the serial of the tables that they were made in. They stop for a second when the node waits for its disk.

Gone: the front reactor's own code, clients' connections for each reactor, and calls that one reactor mailed to another.

## Results

Three nodes and the driver on one otherwise idle machine of 32 EPYC cores, with the data in memory and the dense driver. Pairs are the checkout's p50 / p99 in ms. CPU is all three nodes' for each transaction, in µs, as reactors + I/O threads + the rest.
The *small* shape has four cores pinned to each node, TLS, 6 shards and 400 clients. The *large* one has `--cores 11`, 12 shards and 20 clients, all sharing the 32 cores.

63349bd7 in turn with 0.4.1, three times. It also has the other changes since 0.4.1. The host took much time around the first turn of the last six rows.

| | 0.4.1 | With the threads |
|---|---|---|
| Small: ramp, thousands a second at a p99 of 100 | 22, 26, 26 | **44, 37, 52**, where the ramp ended |
| Small, 18,000/s (once, in the first series) | 20.1 / 65; 164 + 0 + 19 | 6.1 / 11; 164 + 143 + 42 |
| Large, 100,000/s | 12.9 / 23, 12.2 / 19, 12.0 / 18 | **45 / 722, 18.0 / 38, 16.5 / 32** |
| Its CPU | 156, 157, 156 | 183, 167, 167 |
| `hot-row` with `--cores 4`, commits a second | 1,854, 1,872, 1,766 | 1,941, 1,884, 1,714 |
| With `--cores 11` | 2,216, 2,621, 2,436 | **2,094, 2,159, 2,112** |
| `payment --clients 60` with `--cores 4` | 11,778, 12,319, 10,404 | 10,907, 12,370, 11,428 |
| With `--cores 11` | 12,431, 15,323, 14,836 | 9,946, 15,442, 15,334 |
| p50 at 300/s | 3.0, 3.1, 3.3 | 3.2, 3.2, 2.9 |
| Its CPU | 6,527, 6,875, 7,120 | 7,217, 6,761, 6,863 |

So four cores carry about 1.7 times as much, and use more CPU for it. Three things are worse:

- **The large shape at 100,000.** The threads had come in, although one thread is enough for 20 clients. So a first reactor without shards now keeps the sockets of up to 64 clients, which is where 0.4.1 gave up its front reactor. [That cured it](a-nodes-wake-ups.md#where-the-extra-time-was). Without threads, `checkout --clients 640` did 92,200 and 98,700 a second against 0.4.1's 91,100 and 96,400.
- **`hot-row` on a large node,** by 13% here. The series before had 2,680, 2,556 and 2,418 against 2,761, 3,131 and 2,362. No thread is in use there, and I have not found the cause.
- **One thread at its very limit.** With no I/O thread the small shape had 48 / 161 at 18,000/s, where 0.4.1 had 20 / 65 in the first series. Two pinned cores at 11,000/s had 7.8 / 13 against 7.1 / 12. One run each.

### Each part

One run each, so a ramp's step of 8% is noise. The first series had no reactor for the meta group alone, used the threads for any reactor's queue, and lost half of its lookups.

| Small shape | Ramp, thousands a second at a p99 of 50, 100, 300 | Second series, at 33,000/s | CPU |
|---|---|---|---|
| 0.4.1 | 22, 24, 30 | | |
| No I/O thread | Failed at 18 | | |
| One | 30, 35, 44 | | |
| Two, not paced | 37, 44, 47 | 9.4 / 18 | 90 + 126 + 21 |
| Two, paced at 250 µs | 37, 37, 40 | 11.0 / 42 | 90 + 120 + 22 |
| The same without lookups | 37, 37, 40 | 14.2 / 26 | 90 + 101 + 21 |
| **The reactor too at 250 µs** | | **9.9 / 16** | 87 + 117 + 21 |
| All at 500 µs | 35, 40, 47 | 13.4 / 23 | 81 + 110 + 20 |
| All at 1,000 µs | | 20.0 / 30 | 70 + 103 + 19 |

Pacing at 250 µs saves 5% of the CPU for no latency that shows. Longer saves up to 19%, and doubles the median. Lookups move 19 µs to the I/O threads, and take a quarter off the median.

| Large shape | Ramp | Second series, at 100,000/s | CPU |
|---|---|---|---|
| 0.4.1 | 108, 122, 129 | 13.2 / 23 | 139 + 0 + 18 |
| Four reactors, and no I/O thread | 96, 102, 108 | | |
| Five threads; four in the second series | 96, 115, 122 | 31.6 / 181, with steal | 105 + 47 + 39 |
| Three; four. All paced at 400 µs | 115, 122, 129 | 21.5 / 44 | 93 + 46 + 18 |
| Two; in the second series paced at 400 µs | 108, 122, 129 | 17.5 / 28 | 95 + 39 + 18 |

With 20 clients the sockets fit on one thread, and more threads only take cores from the others. So only the first reactor's own queue brings them in.

### Leases

On a busy machine, `storm`, `zombie` and `scripts/heartbeats` lost no lease. The first two ran with every round counted as long, so that a busy reactor always called the threads in. So did `handoff`, whose first ten cases were on time when I ended it.
`heartbeats` left the payments 0.93 of their rate, where the target is 0.95. Two earlier tries of it gave no result: one was cut off at 90 s, and the other was refused while it opened its transactions, at a load average of 200.

## Wrong guesses

- **That a large node's first reactor could have shards again.** `payment` fell from 14,700 to 13,500 and `checkout` from 87,000-89,000 to 77,000-83,000, since quiet sockets then wait behind a shard's round. It keeps only the meta group, which is two lines.
- **That a call's looked-up rows are used before the next call's come.** A shard gathers 32 calls to prefetch for them, so each offer replaced the one before. No test of equality could show that. A profile did: the reactor still spent as long in lookups as the threads. The store now keeps the last 256 rows.
- **That a stalled I/O thread loses leases if its reactor runs on.** In the simulator the heartbeats go round by a follower. It does stay leader, with clients that it cannot hear.
- **That the order of a round's steps was free.** Taking calls back from the read-ahead after a close gave a seat to a buyer who had hung up. An old test caught it.

## Not built, and what limits it now

**A thread for peers' sockets.** In a profile of the small shape, writing to peers was 4% of the node's time, and reading them 2%. The prototype's halved the hot row.

On four cores the reactor is full again, and its profile is flat: nothing but `memcmp` and the hash index reaches 2% of it. The I/O threads' time is mostly the kernel's, for each packet. So more needs fewer packets, and a cheaper lock table.

The trigger counts elapsed time, so steal brings the threads in sooner. I have no fair pair for a host that takes a quarter of the time, and no figure for a node that has 32 cores to itself.
