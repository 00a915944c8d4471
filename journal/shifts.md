# The sale night's tail

The sale night carried 15,000 transactions a second within 50 ms, and at 20,000 its p99 was 44 ms. The targets were
30,000, and 20 ms at 20,000. There turned out to be three causes, one behind the other: the loop, the allocator and the disk.

"Here" is a shared 32-core virtual machine, with 18 cores set aside and builds on the rest. Its speed drifted by half within
the hour. "Quiet" is a fresh machine that runs nothing else, and was usually slower. A figure is one run unless it is a list.
Every run was audited, and none had a violation or lost a lease. The builds before b10db33 had a rare lost update all the same, and
those before 66f7e70 an election livelock. [race.md](race.md) has the final comparisons.

## 1. The loop waited for its helpers

Here, at 20,000 a second, the median was 30-44 ms, and 33 ms with the data on tmpfs. So it was not the disk. The loop was at
100% and its three helpers at 20% each:

| Share of the loop | Work |
|---|---|
| 51% | Its part of the shards' work in the fork and join, or waiting for the rest |
| 11% | Flushing, applying and Raft |
| 8%, 8% | Decoding; `recv` |
| 7% | Encoding and `send` |

No function had more than 15%, and that one was `malloc` missing the cache. So I looked for a design, not for a function.

| Option | Verdict |
|---|---|
| Several loops in a node, each with some shards | Six nodes stand in for it: twice the connections and syncs, and a worse tail. Not built. |
| Followers keep no lock table, and build it when elected | About 5% of the loop by the profile, for slower checkpoints. Not built. |
| Lend a leader's state to a worker for a *shift*, and let the loop go on | Built (e4c4396), in place of the fork and join |

A shift is the loan that followers already made, with the round's input and a flush added. Whatever needs the state sooner
recalls it, so the protocol sees nothing new, and the simulator runs shifts at random moments. The median at 20,000 fell to 5.1 ms.

**Wrong guess: that a node is busy when its requests come fast.** The first version used shifts above 8,000 requests a second.
Payments come as fast as the sale night's calls but cost a third as much, and their rate is set by the length of a round:

| `payment --clients 64`, here | Fork and join | No shifts | 4 workers | 1, polling | 2, polling |
|---|---|---|---|---|---|
| Commits a second | 27,800 | 27,400 | 18,400 | 26,500 | 23,300 |

So a shard now goes to a worker only if one round brought it enough input (08fd3dc). That needs no measure of load: a loop
that falls behind has longer rounds. Payments were then level with the old build in three pairs of quiet runs.

| `sale-night --rate 30000`, quiet, 25-30 s | p50 / p99 ms | CPU µs |
|---|---|---|
| 08fd3dc, from 4 requests (the host was stealing time) | 19.6 / 53.5 | 380 |
| From 8 | 16.2 / 31.9 | 335 |
| From 16 | 22.0 / 49.4 | 298 |
| 9ab7535 on another machine, from 8, twice | 14.1 / 87.4 and 12.0 / 27.5 | 316, 285 |
| From 4, workers polling for 100 µs | 10.4 / 25.0 | 373 |
| From 2, two workers polling for 200 µs | 9.9 / 31.2 | 394 |
| From 1, polling for 300 µs | 8.7 / 44.5 | 580 |
| From 8, on tmpfs | 9.2 / 15.6 | 288 |

The p99 here is mostly the disk's luck, so I chose by the median and the CPU: from 4, with workers that poll only while jobs
come quickly. Against 8 without polling, the closed-loop checkout pays for it with 211 µs a commit instead of 177, at 3% less rate.

A side effect that I nearly missed: reading ahead was switched on by the *loop's* disk reads, which had moved to the workers.

## 2. Huge pages

With the loop relieved, I logged every call that took over 3 ms. At 25,000 a second there were 195 such row lookups in 20 s,
and 63 such writes to a memtable, most near 10 ms. A copy into memory has no business taking that long, unless the memory is new.
mimalloc asks for transparent huge pages, and on these machines the host supplies a fresh 2 MiB page in small pieces.

| `sale-night --rate 25000`, here | p50 / p99 ms | Lookups over 3 ms |
|---|---|---|
| Huge pages | 8.5 / 32.2 | 195 |
| None | 6.8 / 16.5 | 5 |
| None, and memory never returned | 7.4 / 16.0 | 2 |

I had expected the opposite, since the profile was all cache misses. Without huge pages mimalloc still returned memory on
whichever thread freed last, once for 40 ms on the loop. jemalloc does that on its own thread and asks for no huge pages. At
30,000 a second it had the same CPU (240 against 242 µs) and a p99 of 14 ms against 21. It costs a need for `make`.

The next longest stalls were checkpoints, 5 ms on the loop. Whichever thread applies next now takes them.

## 3. One disk under three nodes

On tmpfs the p99 at 30,000 a second is 16 ms. On the disk it follows what is being written: a write took 0.1 ms at 300 MB/s,
and 0.7 ms at 1,000 MB/s. The log and the flushes are about 300 MB/s, and the rest is merging. Evenly loaded shards grow alike,
so all 36 replicas begin a full merge within seconds of each other. That explains the "bumps of several seconds".

| `sale-night --rate 30000 --secs 55`, here | Peak MB/s | p50 / p99 ms |
|---|---|---|
| As it was | 998 | 14.9 / 43.6 |
| Write-back in 64 KiB, not 512 (22af80f) | 834 | 24.4 / 58.2 |
| An allowance for large merges (a4f00b0) | 831 | 16.6 / 37.4 |
| That, with tiers of 6, and a full merge at twice the size | 887 | 17.5 / 47.9 |
| That, with batches spaced by at most 0.6 ms | 818 | 18.8 / 45.5 |

I expected small pieces to let the log's syncs slip in between. Instead merges fell behind during the load and then ran all
the time. Wider tiers wrote no less within a minute, and left more runs to read.

On the quiet machine the bumps were far worse than here. Three alternating runs of 60 s at 30,000 a second (f4a8f27):

| p99, ms | Without the allowance | With it, for merges over 256 MiB |
|---|---|---|
| Quiet | 870 (4,357 refused), 98, 97 | 44, 65, 208 |

The bumps that remained came when the second tier and the replaced versions merge, which the allowance did not cover. With it
covering every merge over 32 MiB (8383166), two pairs of runs here gave 37 and 27 ms against 38 and 37, and a peak of 700 MB/s
against 780-860. That is thin evidence, and a quiet machine then gave 86-324 ms at only 25,000. I never alternated the two on
one quiet machine, so the last step is not shown to be a gain.

**What limited it then** was the bytes: three replicas on one disk wrote about 20 KB for each transaction. The log and the store each
held the replaced row as well as the new one, and merges rewrote rows three or four times. [versions.md](versions.md) cuts that.

**What it cost.** At 20,000 a second, alternating with 0.1.0, the p99 was 17, 21 and 53 ms against 32, 25 and 36, for a third more
CPU. The host also took time from the new build more often, perhaps because its threads poll. Short runs, and runs here, flattered
the result: until the first quiet runs of 60 s I believed that 30,000 was met.

## 4. Where the rest goes

With the bytes cut I put a histogram on every stage, in a build that was never merged. One quiet run of 22 s at 30,000 a
second that had no bump, in microseconds:

| Stage | p50 | p99 | p99.9 |
|---|---|---|---|
| A round of the loop | 158 | 549 | 1,097 |
| A shift: waiting, working, coming back | 69, 79, 79 | 274, 478, 362 | 2,195, 1,097, 832 |
| A write and its sync | 362 | 1,663 | 4,390 |
| A timestamp | 478 | 1,261 | 2,896 |
| An entry, until it commits | 1,448 | 3,822 | 8,780 |
| A commit, from its arrival to its answer | 1,911 | 7,643 | 13,308 |

No stage is long. A checkout is three such rounds, each of about nine hops between threads, and the tail of each is the disk's.
Ten such runs on that machine, one for each setting:

| Setting | Checkout p50 / p99 ms | Syncs' p99.9, ms |
|---|---|---|
| Four fixed workers | 16.0 / 398 | 40 |
| and `O_DIRECT` for the log | 10.0 / 67 | 10 |
| and write-back in 128 KiB | 12.4 / 43 | 9 |
| and batches never spaced | 10.1 / 61 | 9 |
| and **no moving of log entries** | 9.0 / 22 | 4 |
| A pool that wakes a worker past 0, 1 or 2 waiting shifts for each | 10.2 / 48, 12.7 / 65, 18.3 / 106 | 7, 13, 20 |
| The pool at 1, shifts from 8 requests | 12.5 / 90 | 13 |
| The pool at 2, shifts from 2, `O_DIRECT` and **no moving** | 9.9 / 24 | 6 |

Eight runs had a spell of several seconds in which syncs were slow, and the two that moved no log entries had none. That could be
chance, and I found no mechanism that would stop a disk for 40 ms. But the moving was waste anyway. The oldest segment always
belongs to the replica that is next to take a checkpoint, so nearly every segment was read whole, and a twelfth of it written
again just before it would have been freed. Now entries move only for a quiet group or a log that is two thirds dead, and only
they are read (7ca2f94). That thread went from 16% of a core to 2%.

The pool came from the closed-loop checkout, where waking four workers took an eighth of the loop's time. Here one fixed worker did
42,000-43,000 a second against 31,000-35,000 with four, but it could not carry a sale night of 30,000 (15 / 68 ms against 12 / 31). So
workers now share one line and are woken as it grows, as couriers already were, and both use the same code (ee713ee). On the quiet
machine that gained less than I expected: 33,300-34,600 in five runs, against 30,700-34,200.

## Payments

A payment's hottest row is held for two durable rounds ([lock-order.md](lock-order.md)), so only shorter rounds help. A sync
here takes 90 µs alone and 170 µs beside two others, of a round of 630 µs. I had taken the disk for most of it.

| `payment --clients 64`, here | Commits a second |
|---|---|
| As it is | 24,000, 24,500 |
| `O_DIRECT` for the log (a13a918), whose sync is 15% shorter | 24,200, 22,300 |
| The log's thread polls for 200 µs (the same commit) | 26,100, 24,100 |
| One or four coordinators, not two | 23,800, 21,400 |
| No disk at all (tmpfs) | 31,600 |

So even a free sync gains only 30%. The rest of a round is five passes through loops that are always busy, and the profile
is flat: `send` 24%, `recv` 13%, the shards' logic 15%, decoding 5%, applying 6%. PostgreSQL needs one round where we need two.

That gives a ceiling. With 2.7% of payments on one row, twice PostgreSQL's rate needs that row to pass on every 1.2 ms. That is two
rounds of an *idle* cluster, with the row never free. I looked for a way to one round, and each breaks a promise:

| Idea | Why not |
|---|---|
| Prewrite in memory only, with the values in the primary's commit | It is safe for rows that are locked already. The ledger row is not, so a new leader would not know to wait for it. |
| Commit once all prewrites are durable, as parallel commits do | The primary's record would no longer decide alone (P2). |
| Grant the row before the commit that frees it is durable | The next buyer could act on a value that is then rolled back (P3). |
