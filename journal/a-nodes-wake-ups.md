# A node's wake-ups

**The problem.** With I/O threads, nodes took a quarter to a third more processor time than 0.4.1's, and nobody knew why. Where a host takes time, each wake-up of a sleeping core also waits for the host.

**The result.** The extra time is the I/O threads' own, and shows only where they are in use. A node now uses one until that is full, which saves 15% at the customer's load. A cold shard no longer sends its node's other calls through the read-ahead.
**The goals of 140 µs and 6.5 KB are missed,** and with the threads a node still takes half as much again as 0.4.1's at its limit. [What stands in the way](#what-stands-in-the-way) is below.

## Method

`scripts/small-nodes` gives three nodes four cores each, TLS, six shards and 400 clients, with the data in memory. Rates are for each node: the target is 1,700 a second, and 2,500 with a zone lost. `--rivals` has a busy process want a third of each core.
That is not steal, since the kernel can see it, and loopback is no network. Two such clusters at a time shared an otherwise idle virtual machine of 32 EPYC cores, for 8 s each.

Pairs of times are the checkout's p50 / p99 in ms. Processor time is all nodes' in µs, and *turns* are the times that a thread was given a core, both for each transaction. Nothing was refused, unless a table says so.

## Where the extra time was

0.4.1 and 6369ecf0 in turn, three times. The large nodes have `--cores 11`, 12 shards and 20 coordinators, and nights last 5 or 6 s.

| | 0.4.1 | With I/O threads |
|---|---|---|
| Small, 1,700/s | 3.6 / 7.8, 3.7 / 6.3, 3.7 / 6.5 | 3.8 / 6.5, 4.2 / 7.1, 4.0 / 6.7 |
| Its µs | 661, 663, 670 | 657, 652, 661 |
| Small, 7,000/s | 19 / 63, 23 / 95, 19 / 108 | 11 / 82, 11 / 61, 14 / 83 |
| Its µs: reactor + I/O + WAL | 142 + 0 + 8 | **134 + 116 + 21** |
| Its turns | 0.24-0.27 | 1.38-1.50 |
| Large, 30,000/s | 5.5 / 8.6, 5.3 / 8.4, 5.5 / 8.6 | 5.6 / 8.8, 6.2 / 10.5, 5.3 / 8.1 |
| Its µs | 454, 454, 452 | 464, 455, 465 |
| Large, 100,000/s | 14 / 47, 13 / 20, 13 / 21 | 12 / 20, 13 / 20, 12 / 19 |
| Its µs | 170, 156, 157 | 162, 163, 162 |
| `hot-row`, commits a second | 2,553, 2,283, 2,524 | 2,600, 2,327, 2,426 |
| `payment --clients 60` | 18,759, 17,794, 18,891 | 18,387, 18,853, 17,707 |

So the large node's tail at 100,000 has gone with cb118891, and the hot row's loss of 13% did not repeat: one build's runs differ by 12%.

At 7,000 a second 0.4.1's one thread is at its limit, and has long rounds. The threads take its sockets away, and **the reactor spends all that it was spared on more rounds.** The threads' time comes on top, and the median halves.

## Fewer I/O threads

Two threads that are each under half busy both sleep and wake after every round. One now takes all the sets. The threads double after 0.1 s at 85%, and halve after a second in which half of them would have stayed under 75%.

| | Always two | As needed |
|---|---|---|
| 2,500/s with rivals, side by side | 14 / 32, 17 / 52, 20 / 53, 128 / 589 | 15 / 34, 17 / 48\*, 20 / 62\*, 61 / 297 |
| Its µs | 416, 411, 436, 332 | 352, 351\*, 374\*, 320 |
| Its turns | 4.4, 3.9, 5.0, 2.8 | 3.0, 3.3\*, 2.7\*, 2.0 |
| 7,000/s, side by side | 14 / 115, 82 / 151 | 20 / 103, 78 / 196 |
| Its µs | 292, 298 | 259, 299 |
| 11,000/s, in turn and alone, where both use two | 14 / 68, 9.3 / 23, 9.8 / 17 | 11 / 27, 10 / 53, 12 / 26 |
| Its µs | 234, 211, 215 | 208, 218, 212 |

\* With the stand-in below, which changes nothing. In the pairs that ran side by side the clients had an operator's certificate, so each call was audited. The machine's own host took much time in the last pair of both, and at 7,000 that filled the one thread.

## A cold shard

[At full size](where-the-time-goes.md) the threads that read ahead woke up to 12,000 times a second on half the nodes, once a zone was lost, and two of them were always waiting for a core.
The first guess was that steal passes for the disk. But each storm began when its node took over a shard, also on nodes with no steal, and a wait counts only if the thread has read from the disk.
So I take it that a follower's idle files had left the page cache. Those kernels are set to drop pages that have been idle for two minutes, but I did not catch that happening.

The fault was the rule. A wait of 2 ms, once a second, had *every* call of the node read ahead, and ended its early lookups. Each store now owes its own waits, and each call that is read ahead pays off 30 µs, which is about what its detour costs.
That replaces two detectors. The price is that each store finds out for itself, so a shard that turns cold stalls its reactor once.

At 3,000 a second, with some of 12 shards' files dropped from the cache twice a second. One run each, on a busy machine:

| Cold shards | The read-ahead's turns a second: before, after | KB a second read by it | By the threads that serve |
|---|---|---|---|
| None | 0, 0 | 0, 0 | 0, 0 |
| Three | 6,161, **2,837** | 3,906, 3,859 | 11, 11 |
| All | 11,414, 11,362 | 16,116, 16,116 | 69, 104 |

## What lost

One run each with [`paces.patch`](patches/paces.patch), which applies to 6369ecf0 and has the 2 threads always. The host took time in some runs, so only the µs compare well.

| µs, and the p50 | 1,700/s | 2,500/s with rivals | 7,000/s | 7,000/s with rivals |
|---|---|---|---|---|
| As it was | 660, 4.4 | 405, 13 | 279, 36 | 227, 64 |
| No I/O thread | | 273, 16 | 155, 119 | |
| And rounds 0.5 ms apart; 1 ms | 467, 6.7; 356, 8.2 | ; 224, 31 | | |
| No I/O thread, and clients are read once a ms | 392, 6.3 | 240, 28 | | |
| No I/O thread, and entries 2 ms apart | 525, 6.7 | | | |
| Those two together | 343, 8.5 | 230, 24 | | |
| One I/O thread | | 346, 20 | 237, 17 | 188, 67 |
| Two, and all rounds 1 ms apart | | | 230, 42 | 183, 65 |
| One, and all rounds 1 ms apart | | 265, 23 | | |
| Two reactors, and two I/O threads; one; none | | ; 475, 11; 485, 12 | 356, 46; 320, 40 | 259, 58 |

- **Longer rounds** save up to half, and all lie on [the old line](rounds-and-wake-ups.md#fewer-rounds): they cost milliseconds. At full size the machines are 41% idle and the goal is a p99, so I kept none.
- **A second reactor** costs 15-30% more, and the first is only half busy at full size. A node's two leaders would also often share one, since a shard's number decides its reactor.
- **A stand-in.** The reactor served any set that its thread had left for 1 ms. At 4,500/s with rivals that gave 33 / 95 and 34 / 121, beside 32 / 96 and 35 / 108. At 2,500 it gave 15 / 35 beside 16 / 36.
- **Followers apply every 25 ms.** I expected warmer code to halve that work. With entries 4 ms apart, as on the fleet, it took 460 and 444 µs, beside 437 and 456. [One patch](patches/stand-in-and-late-applies.patch) has this and the stand-in.

## The build that was kept

97418655 in turn with 0.4.1. The host took 8-24 s of processor time during 0.4.1's runs, and 294, 171 and 99 s during the other's, which had two more scenes. So no row settles a difference of 5%.

| | 0.4.1 | 97418655 |
|---|---|---|
| Small, 1,700/s | 5.0 / 10, 4.7 / 9.9, 5.1 / 9.7 | 16 / 53, 5.9 / 13, 4.0 / 7.6 |
| Its µs | 637, 663, 644 | 512, 623, 649 |
| Small, 7,000/s | 96 / 203, 38 / 188, 105 / 208 | 50 / **2,699**, 45 / 110, 8.5 / 36 |
| Its µs | 172, 162, 160 | 282, 258, 234 |
| `hot-row` | 2,037, 2,196, 1,898 | 1,774, 1,796, 2,312 |
| `payment --clients 60` | 12,304, 14,459, 10,102 | 18,225, 10,077, 15,583 |
| p50 at 300/s | 3.3, 3.1, 2.8 | 3.0, 3.3, 3.0 |
| Large, 110,000/s for 12 s | | **139,658 refused**, 27 / 206, 23 / 76 |
| Its µs | | 165, 146, 148 |
| Large, 60,000/s on the disk for 25 s | | 34 / 303, 25 / 66, 29 / 77 |

So neither 110,000 a second nor 60,000 on the disk was shown within a p99 of 50 ms.

In the calmest run at 1,700 a second a transaction cost the nodes 6.6 `epoll_wait`, 9.0 `send`, 8.9 `recv`, 5.6 `futex` and 3.5 turns, of which the WAL's thread had 3.0. The reactor was 94% busy, so it seldom slept.

## What stands in the way

**Packets.** At full size the nodes' own threads have 17% of the cores, and the network's tunnel 27%. With the same 14 calls a second on each connection, `scripts/packets` counts 3.4 calls, 3.5 answers, 2.6 bare acknowledgements and 1.1 packets between nodes for each transaction.
Two thirds of the bare ones are clients'. In a model of such connections a client sends 0.47 for each answer, and 0.43 with [peeking](fewer-packets.md#bare-acknowledgements). A node sends 0.17, or 0.10.
The rest wait out Linux's 40 ms, which a program cannot raise. So peeking would save 4% of the clients' packets, and 7% at 40 calls a second. More needs fewer connections, or no TCP.

**A flat profile.** A reactor's largest function of ours has 2.5% of it. All copies are 6.5%, and no caller has over 0.7%, so smaller structs would gain little.

**Bytes.** By thread, at 10,000 a second on a busy machine's disk, a transaction writes 4.2-5.1 KB to the WAL, 2.9-4.5 in flushes and checkpoints, and up to 0.4 in compactions. Each sync adds a block of 4 KB, which at full size is 1.8 KB for each transaction.
Values do not compress, and zlib takes only 13-18% off the WAL, or 0.7 KB. So 6.5 KB needs that an account is not logged on two shards, which is [the patch of values](protocol-prototypes.md), with its weaker salvage.
