# What sets the sale night's tail on one machine

The store's changes ([value-files.md](value-files.md)) ended most refusals at 60,000 a second, but left the p99 above its targets: 30 ms there, 10 at 30,000,
and 1.2 times the plain run's beside a backup. [release-figures.md](release-figures.md) has the final runs and the kind of machine. This is what was tried before them.

A throw-away build of 07df348 read its switches from a file, so that variants took turns every 3-5 s within one night. It also logged syncs and rounds. Those nights had no audit.
A variant's figure is the median over its seconds of each second's p50 / p99, in ms. That is kinder than a whole run's p99.

## The profile

| Night | Cores lost to the host | p50 / p99 | Mean sync, ms | |
|---|---|---|---|---|
| 60,000, default warm-up | 3.4 | 51 / 558, 16,501 refused | 1.6 | The refusals came while it lost 6 |
| | 4.9 | 51 / 237 | 2.1 | Under a profiler for 6 s |
| The same, with variants in turn | 0.7 | 20 / 1,143, 11,137 refused | 1.1 | Syncs of up to 321 ms, 6-16 s after loading. From 36 s on, 37-76 |
| | 3.4 | 42 / 394, 7,598 refused | 1.0 | After a warm-up of 20 s |
| 30,000 | 3.7 | 17 / 56 | 1.1 | |
| The same, with variants in turn | 2.2, 1.2, 3.8 | 10 / 29, 8 / 25, 15 / 71 | 0.7, 0.6, 0.7 | |

Three things set the tail.

1. **The host.** Within a run, the p99 follows the time that it takes. At 60,000 and under a quarter of a core lost, the p99 is 34-38 ms. At five cores it is 200-300.
2. **Spells of a slow disk**, most often just after loading 20 GB. The mean sync then rises from 0.7 ms to 3-15 for 5-20 s. I take that for the host's limit on new blocks, which
   cannot be seen from inside. It is also my guess for the 10 s in which a night at 30,000 has a p99 of 200-300, as happened twice in the first run on a new machine.
3. **Full threads.** In the calm seconds at 60,000 the busiest front reactor runs 96% of the time, and the busiest shard reactor 77%. Ten cores are idle. So any stall takes long to work off.

Of the nodes' 215-225 µs, shard reactors have about 145, fronts 45, flushes 17, the WAL 10 and compaction 9. A shard reactor's time is flat. `memmove` had 18% in one profile, and 7% in one on another
machine, where its largest caller was the copy of a committed value. `LockTable::clear` has 4%, and nothing else over 3%. A front spends nearly half its time in `send`.

## At 60,000

| Attempt | Result | Kept |
|---|---|---|
| No gap between syncs; a gap of 2 ms | 20 / 45; 22 / 50, against 20 / 40 | No |
| Entries not paced; paced more | 19 / 55; 18 / 42, in the same night | No |
| Flushes spread over four times as long | 17 / 36 in that night, but its turns missed the slow spell. Nothing at 30,000 | No |
| Reactors poll for 100 µs | 16 / 34, likewise, for 255 µs against 216 | No |
| Compaction held to 20 MB/s a thread, and files freed a MiB at a time | A whole night had 20 / 154 and no refusal, with 0.7 cores lost. The slow spell still came | No |
| Eight reactors and a front | 132,814 refused, with 5.6 cores lost and syncs of 12-15 ms. It shows nothing | No |
| `scripts/build-pgo` | 42 / 109 and none refused with 4.7 cores lost, at 200 µs against 213 | As a script |

I had guessed that deleting files stalls the log, since this disk discards at once. Freeing 300 MB held a sync up for 7 and 24 ms, and for 8-14 in steps. That is too little.

## At 30,000

Each cell is from the third of a variant's seconds that lost least to the host.

| | First night | Second, on a busy host | CPU, µs, first night |
|---|---|---|---|
| As it was | 7.9 / 13.5 | 6.9 / 27 | 395 |
| No gap between syncs | 6.8 / 11.8 | 6.3 / 25 | 425 |
| Always polling | 7.2 / 11.4 | | 506 |
| Both | 5.9 / 12.4 | | 533 |
| Both, and slower flushes | 5.6 / 9.5 | | 545 |
| No gap, and polling while rounds average under 120 µs; under 200 | | 8.3 / 28; 4.9 / 26 | |

**The gap now begins at 48 MB/s**, which by estimate is above this rate. That costs 0.4 KB for each transaction. Over all seconds its p99 was worse in one night (22 against 15) and better in the other (31 against 48).

Polling is not kept. It costs a quarter more CPU, and the rule by length of round, with no gap, was slower in all six closed-loop pairs: 4-10% for `hot-row`, 3% for `payment`, 13-26% for `checkout`.
What is left is the chain itself. A checkout waits for its Raft rounds one after another, each with a sync of 0.6 ms and about ten wake-ups.

## Beside a backup

The backup's file gathered in the page cache, and its last sync sent a gigabyte to the disk that has the logs. At 30,000 a second, on 2 million accounts, with each backup stopped after 5 s:

| | Backup, MB/s | p50 / p99 | Plain, in the same night |
|---|---|---|---|
| As it was, and so never synced | 290 | 9.4 / 14.4 | 8.0 / 14.2 |
| A sync for each 256 KiB | 139 | 9.4 / 15.3 | |
| The same, held to 100 MB/s | 99 | 8.6 / 14.3 | |
| A sync for each MiB, two shards at a time | 50 | 7.7 / 11.6 | |
| Written behind, by 256 KiB | 238 | 10.2 / 17.5 | 8.0 / 13.5 |
| **Written behind, by 1 MiB** | 267 | 10.3 / 16.3 | |

The last is kept. Syncs would make a backup to a slow or remote disk crawl, and a fixed rate suits no size of cluster. These turns were too short to bring on a slow spell,
and they deleted no file. [Whole backups one after another](release-figures.md#beside-other-work) do both, and **still have a p99 of about 110 ms**.
So the final sync was only part of the cause, and the short turns misled me. Seat maps stay under 10 ms, so the wait is in the syncs. Backups at that pace double the new blocks that the disk takes.
I did not separate that from the deletions. A rate that falls while the nodes' syncs are slow is the next thing to try.

## The closed loops, and the compiler

Commits a second and CPU µs, on 14 cores.

| | Thin LTO | Fat LTO, one codegen unit | Profile-guided, thin | 8952d13 |
|---|---|---|---|---|
| `checkout`, 512 clients, quiet host | 52,480; 134 | 54,419; 129 | | |
| 640 clients, busy host, twice | 47,284 and 37,669; 141 and 167 | 43,541 and 62,259; 145 and 111 | 51,744 and 70,176; 116 and 99 | |
| `hot-row`, twice | 1,605 and 1,715 | 1,930 and 1,730 | | 1,747 and 1,671 |
| The build on 32 cores, s | 70 | 310 | 240 | |

Fat LTO probably gains 3%, which is less than the runs vary, for a build four times as long. It is not the default. The profile-guided build took 11-18% less CPU than the better of the other two in each round.

With fat LTO and 768 clients, `checkout` did 63,226 a second from four coordinators and 66,922 from two, at a p99 of 18 ms. That is 4.5-4.8 times PostgreSQL's rate on another machine.
Its CPU is then 103-115 µs, or half of the 14 cores, and the driver shares them. `hot-row` and `payment` wait for one row's durable rounds. Neither the gap nor more polling helped them,
and I did not find which change costs them 5% against 8952d13.

## The full shard

It has had one run, and no attempt at its ratio of 1.6. The 2 ms that it adds at p99 are probably reads from the disk, which a cached shard never makes. Its values are in files of their own, which
[costs a second read](value-files.md#what-it-costs).
