# The CPU in a transaction, and its roofline

**Problem.** Near capacity, 0.4.1 took 201 µs of the nodes' CPU for each transaction of the sale night, and 108 of the clients'. The goals were 140 and 80.

**Result.** Two small changes were kept, worth under 1% of a node and 2-6% of a client, and the manual now has operators make the profile-guided build. **The nodes' goal is missed,** and [on one machine](#the-profile-guided-build-and-041) they take more than 0.4.1's did. Neither goal was timed near capacity on a quiet machine.

## Counts in 0.4.1

These and the next two sections were measured on e618036d, on six cores of a busy machine, with [`count.patch`](patches/count.patch).

For each arrival, on 3 nodes and 12 shards, without the hot sale. A tenth of checkouts roll back, and a twelfth of keys fall on a shard that is visited anyway.
"+R" is `--lock-receipt`. Each kind ran alone at 2,000-3,000/s, and the mix at 11,000/s. Rows marked * depend on batching, and fall as the rate rises.

| | Checkout | +R | Payment | +R | Seat map | Mix | Mix's floor |
|---|---|---|---|---|---|---|---|
| Calls with an answer | 3.7 | 3.8 | 3.8 | 3.8 | 1 | 3.3 | 3.3 |
| Resolves, one way | 1.6 | 1.7 | 1.75 | 1.8 | 0 | 1.4 | 1.4 |
| Client's writes / reads * | 3.1 / 2.7 | 2.5 / 2.3 | 3.0 / 2.1 | 2.4 / 1.8 | 0.8 / 0.8 | 2.8 / 2.0 | 1 / 1 on one machine, 3.3 on the fleet |
| Client's bytes out / in | 1,654 / 682 | 2,016 / 695 | 2,058 / 1,185 | 2,620 / 1,192 | 98 / 43 | 1,522 / 732 | 500-900 / 700 |
| Messages between nodes * | 9.3 | 8.2 | 5.6 | 5.1 | 2.1 | 1.4 | 0.1 |
| Log entries * | 3.4 | 3.3 | 3.0 | 2.9 | 0.02 | 1.3 | 0.2 |
| Logged changes | 8.0 | 8.2 | 8.3 | 8.3 | 0 | 6.9 | 4.6 |
| Changes applied, in all states | 32 | 33 | 33 | 33 | 0 | 27.5 | 14 |
| Bytes of entries, one replica | 1,561 | 1,908 | 2,023 | 2,570 | 0 | 1,418 | 950 |
| Memtable bytes, three replicas | 3,488 | 3,495 | 4,587 | 4,586 | 0 | 3,157 | 2,850 |
| Checkpoint bytes, three replicas | 543 | 885 | 449 | 991 | 0 | 449 | 100 |
| WAL syncs * | 4.8 | 4.0 | 2.7 | 2.4 | 0.04 | 0.6 | 0.05 |
| Lookups: found, absent, verdict | 1, 3.4, 1 | 1, 3.5, 1 | 2, 1, 1 | 2, 1, 1 | 1 scan | 1.1, 2.3, 0.9 | 1.1, 2.3, 0 |
| Allocations: nodes *, client | 233, 112 | 237, 118 | 187, 101 | 188, 105 | 34, 19 | 102, 97 | about 10 each |
| KB through memcpy: nodes *, client | 207, 55 | 217, 55 | 192, 56 | 201, 56 | 40, 26 | 127, 53 | 15, 3 |
| Serial durable rounds (from the code) | 3 | 2 | 3 | 2 | 0 | | The same, or 2 with quick votes |
| Oracle trips waited for (from the code) | 1, beside round 1 | 1 | 1 | 1 | 1 | | 0; seat map 1 |

- **One byte of a checkout's account** (from runs with 500 and 4,000 bytes) crosses a socket 5.8 times, is logged 4.8 times, flushed 2.6 times and checkpointed 0.7 times.
  User space copies it 5.6 times in the client and 40-50 times in the nodes. Most other copied bytes must be moves of large structs. All of memmove is only 9 + 5 µs.
- Every first lock is served twice: 3.3 runs for 1.7 calls. With its parking that is about 5 µs.
- The seat maps' shows were almost empty in these short runs, so a real night's scans cost more.

## Profiles of 0.4.1

In µs for each transaction, with four coordinators, on tmpfs.

| | 3 nodes, 12 shards, 18,000/s | One replica a node, 3 shards, 12,000/s: leader | Both followers | Meta |
|---|---|---|---|---|
| Shard's leader logic | 30 | 27 | | |
| Point reads; scans | 15; 3 | 14; 4 | | |
| Applying entries; memtables | 15; 3 | 4.5; 1 | 11; 2 | |
| Flush and compaction threads | 9 | 6 | 10 | |
| Raft, transport, the round | 17 | 10 | 11 | 3 |
| WAL thread | 16 | 16 | 31 | |
| Kernel TCP | 21 | 43 | 11 | 8 |
| Wake-ups | 10 | 19 | 32 | 8 |
| Codec, dispatch, sockets | 20 | 19 | 16 | 4 |
| **All** | **159** | **164** | **123** | **23** |

The client, at 4,500/s a process, has 90: operations 26, driver and links 13, TCP 13, tokio 9, wake-ups 8, router 7, the bench 6, codec 5, the rest 3. At 750/s a process it has 165.

In the fleet's layout about 60% is paid for each round or packet, and not for each transaction. The same code, full, in closed-loop `checkout` (8-byte accounts, no hold) costs only **80 + 49 µs**.

## The roofline

Unit costs, measured on a busy machine: a loopback packet 5 µs to send and 0.7 to read; waking a sleeping thread 44 µs; a direct write and sync 58 µs + 0.18 a KB;
the page cache 0.46 µs a KB; a cached `pread` 0.9 µs; a dependent cache miss 293 ns, an overlapped one 19 ns; 512 bytes copied to cold memory 30 ns; malloc and free 13 ns.

Why the counts cannot fall: each of a transaction's 2.75 shards must be heard once before the primary decides (P2, P3), and be told once afterwards. The application must see durable values before it writes (P3), and the verdict must be durable (P1).

| Estimate at 60,000/s on one machine, with rounds of 1 ms | Floor | 0.4.1 |
|---|---|---|
| Packets and wake-ups | 10 | 31 |
| Codec, dispatch, Raft | 3 | 37 |
| Decisions and applies | 5 | 45 |
| Reads | 4 | 18 |
| WAL | 4 | 16 |
| Memtables, flushes, compaction | 5 | 12 |
| **Nodes** | **about 30** (45 where no calls share a packet) | **159** at 18,000/s |
| **Client** | **about 22** | **83-90** |

Reaching that would be a rewrite, as a batched data path beside the general one. It was not built.
[Prototypes that change the protocol](protocol-prototypes.md) saved latency or bytes, but no CPU.

## Profiles with I/O threads and format 8

`perf record -g` during `leasehold bench sale-night --rate 24000 --coordinators 4 --accounts 300000 --no-cuts --hot-buyers 1`, on 16 cores of a busy machine and tmpfs. The build had frame pointers and no LTO, which overstates small functions. It took 233 and 99 µs.

| Nodes | % | | Clients | % |
|---|---|---|---|---|
| Shards' leaders: serving calls | 20 | | Operations of transactions | 28 |
| of which first locks' second serving | 3 | | Kernel: send and receive | 10 |
| Three applies, with memtables | 12 | | Tokio's scheduler and timers | 7 |
| Row lookups on I/O threads | 8 | | Encoding and decoding | 6 |
| Kernel: send and receive | 6 | | Matching answers to calls | 5 |
| Sleeping and waking: I/O threads, reactors, WAL | 9 | | Freeing an ended transaction | 3 |
| Decoding; encoding | 4.5; 1.7 | | Buffering writes | 3 |
| Flushes | 4.5 | | | |
| Across those: memmove; the allocator | 6.6; 2.9 | | | 7.7; 5.1 |

No function of ours has over 1% of either by itself. So the leads were smaller than their counts suggest:

| Lead | The most that it could give |
|---|---|
| A first lock is served twice | Its second serving and parking are 5,200 of a shard's 78,800 instructions, and 1,200 of those send the answer. The checks that it repeats cannot all go: a split, a verdict or a full disk may have come in between. Under 1.5% of a node |
| 27 applied changes for 14 | A quarter are the leader's speculative copy, and most of the rest a separate `Enter` before each first `Grant`. An `Enter` and its `Grant` share perhaps 250 instructions, or 2% of a shard, and one change for both needs a format |
| 102 and 97 allocations | The allocator has 3% of the nodes and 5% of a client |
| 127 and 53 KB copied | 7% and 8%, with no caller above 0.8%. The largest are values and not structs |
| Format 8's features | A plain arrival takes 78,800 instructions in the shards. [The last count](shard-data-path.md) was 82,300, at another rate. Published rows' bookkeeping is 1,300 of them |

## Each change by itself

**Shards.** Instructions for each arrival, by callgrind on `shard_cost --rate 10000 --shards 3 --warm-up 2 --secs 1`, built with thin LTO. The count repeats.

| Change | Instructions | Allocations | |
|---|---|---|---|
| None | 78,758 | 11.1 | |
| Report only the shares of lock memory that have changed | 77,045 | 10.8 | Kept. It grows with the coordinators that have over 64 KiB on a shard |
| Then a short cut for a plain transaction's memory, and two more functions inlined ([patch](patches/plain-memory.patch)) | 76,085 | 10.8 | Not kept: the short cut repeats the list of all that is not plain, for 0.4% of a node |

**Clients.** Builds ran side by side as the coordinators of one night, as in [client-cpu.md](client-cpu.md), without LTO, on 16 cores of a busy machine. Each figure is the mean of two or three processes over 6 s, in µs. Compare only within a column.

| Change | Two nights at 2,500/s each | Three at 2,000/s each | |
|---|---|---|---|
| None | 129.2, 125.5 | 170.2, 155.2, 153.3 | |
| A timer is moved only when it must be earlier ([patch](patches/late-timers.patch)) | 126.6, 132.4 | | Not kept |
| Prefetch calls and transactions for a packet of answers, and at a write | 122.7, 124.0, with the timers | **160.4, 152.3, 149.6** | Kept: 2-6% |
| Then short keys in one allocation with their reference count ([patch](patches/short-keys.patch)) | 122.3, 120.9 | 161.4, 152.3, 144.1 | Not kept: better in three nights of five, and it needs a newer `bytes` of every application |

A first night at ordinary priority, under a load average of 170, gave 112 to 136 µs for one build, and was thrown away.

## The profile-guided build, and 0.4.1

The night of the profile above, for 8 s, with the three builds in turn, on 16 cores of a machine whose load average was up to 400. The new ones are 5e1ca3ed with both kept changes. No run refused anything or failed its audit.

| Build | Nodes, µs | Clients, µs | Checkouts' p50, ms | p99 |
|---|---|---|---|---|
| 0.4.1 | 154, 147, 152 | 75, 73, 71 | 41, 40, 28 | 117, 120, 77 |
| `cargo build --release` | 187, 206, 214 | 77, 80, 75 | 30, 27, 14 | 108, 67, 35 |
| `scripts/build-pgo` | 192, 191, 187 | 71, 69, 69 | 15, 10, 11 | 35, 27, 28 |

By the medians the profile saves 7% of the nodes' time and 10% of the clients', though the nodes lost the first pair. It was trained on the same busy machine, where most of its night was refused. [Earlier](night-tail.md#the-closed-loops-and-the-compiler) it saved 11-18%.

The new nodes take a quarter to a third more than 0.4.1's here, with shorter waits. The shards' instructions are about the same. The likely causes are the I/O threads' wake-ups and shorter rounds, since a build that falls behind batches more. [They are](a-nodes-wake-ups.md#where-the-extra-time-was).
These figures are not comparable with 201 and 108, which had twenty coordinators and the hot sale.

## What I got wrong

- **The timers' tree is worth 1.6%.** The profile said so, but leaving it alone gained nothing that could be seen.
- **An entry has a large fixed cost in the shard.** At a tenth of the rate, with ten times the entries for each arrival, the shards' instructions rose only from 77,000 to 84,400. What a light load pays for is packets and wake-ups.
- **A profile without LTO finds missing `#[inline]`s.** It showed 128,000 instructions for the same 78,800, and a call for each byte decoded. The release build has none of those calls.

## What limits it now

A shard runs its 77,000 instructions in under 20 µs on one warm thread, and takes two to three times that inside a node, where each round serves a few transactions and then runs other code. This machine has no counters for caches or branches, so that is an inference.
Larger rounds and better code layout help with that, and removing single checks does not.

A client whose calls share no packet was not improved. It [wakes seven times](client-cpu.md#light-loads) for each transaction, and prefetching does not touch that.
