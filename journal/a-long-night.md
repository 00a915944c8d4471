# A long night

**The question.** In an earlier run nodes grew from 110 to 130 MB, and from 90 to 150 files, in 54 minutes. Does anything grow without a bound, or slow a node as its data ages?

**The answer.** One thing outgrew every setting: tables' filters and indexes. They now have a bound. All else follows the rows or levels off, and the night got no slower. **One handoff of 420 was late,** [while the disk stalled](#the-late-handoff).

## The night

`scripts/long-night --rate 1500` ran 4b92809c for 70 minutes: three nodes with TLS, six shards, `--history 60s` and `--memory-mib 256`. Beside the cuts there were 5,000 detached holds, a named consumer, and a named snapshot each minute, of which three were kept.
All shared four cores, and the disk with other work. Until minute 17 builds used those cores too. It made 5.7 million commits. None was refused, no lease was lost, and the audit found every row right.

Sizes are the mean of the nodes, in MB. The last four rows are since the column before.

| Minute | 1 | 5 | 15 | 25 | 40 | 55 | 69 |
|---|---|---|---|---|---|---|---|
| Memory, without the program's file | 200 | 243 | 351 | 374 | 397 | 413 | 400 |
| Of which the block cache | 7 | 38 | 101 | 101 | 101 | 101 | 101 |
| Open files and sockets | 89 | 89 | 100 | 114 | 132 | 131 | 133 |
| Files on the disk | 141 | 144 | 185 | 243 | 275 | 314 | 323 |
| The most runs in a store | 8 | 8 | 13 | 19 | 27 | 39 | 47 |
| Tables | 36 | 75 | 159 | 237 | 357 | 475 | 584 |
| Value files | 237 | 493 | 811 | 949 | 1,352 | 1,749 | 2,069 |
| WAL | 129 | 129 | 129 | 129 | 129 | 129 | 129 |
| The median second's p50 / p99, ms | | 48 / 118 | 77 / 183 | 8 / 21 | 9 / 25 | 9 / 27 | 9 / 23 |
| All nodes' µs for each transaction | | 934 | 786 | 1,095 | 1,101 | 1,100 | 1,122 |
| All nodes' KB written for each | | 13 | 13 | 24 | 23 | 22 | 23 |
| A node's syncs a second | | 495 | 332 | 1,414 | 1,418 | 1,352 | 1,420 |

The whole night's p50 / p99 was 11 / 223 ms, which is the first 17 minutes' tail. The consumer was under a second behind at every sample, and stayed at 135 to 157 MB.

| What grew | Why | Its bound |
|---|---|---|
| Memory, until minute 14 | The block cache and the hash index fill | Half of `--memory-mib` |
| Memory, by about 0.5 MB a minute after that | Filters and indexes, below. The rest of the rise ended by minute 50, and I take it for the allocator, which keeps freed pages for ten minutes | Now a quarter of `--memory-mib` |
| Runs and files | Flushed runs [wait for 16 to 48 of their kind](disk-path.md#how-often-a-value-is-written), and seats made one each 100 s. So the widest store had yet to merge them | 96 runs for each part. A value file is at least a 32nd of its store |
| Open files | Tables that are read | A quarter of the process's limit |
| Tables and values | Orders, ledger rows and seats are never deleted. By estimate the live values were 1.5 GB | About 1.5 times the live rows |
| Bytes written and processor time, at minute 17 | I took this for collection setting in. But the builds had left, so the nodes ran four times as many rounds, and each sync rewrites a block of 4 KB | The load: a busy node batches |
| The benchmark's own leader, by 8 MB a minute | Not traced. It keeps each second's figures until the end | None |

Compaction took 5% of a reactor's time, and flushes 3%.

## Filters and indexes

A run of up to 256 MiB kept its filter and index in memory, outside the cache. At minute 49 those were 24 MB, or 5.8% of the tables. A part can have seven such runs and their smaller tiers, so by arithmetic it holds up to 130 MB, whatever the setting.
Twelve shards of a few gigabytes of tables would so outgrow a container of 2 GiB.

| Option | Verdict |
|---|---|
| Every filter in the block cache | Each lookup pays for it, on nodes with memory to spare too |
| A limit on the run's size, from the store's share of the memory | To be safe at the worst it must be far too low for the usual case |
| **Count them, and let a compaction's run keep its own only if its whole tier would fit in what is left** | Kept. Nothing changes until half of the bound is in use |

Flushed runs always keep theirs, but follow the memtables' size. Runs that an earlier release wrote keep theirs until they are merged.

| With `--memory-mib 64`, one run each | Before | After |
|---|---|---|
| 30 million small rows on one node: filters and indexes in memory, MB | 66 | 2.4 |
| Its memory after a restart; at the end of the import | 144; 377 | 83; 368 |
| A night at 4,000/s on 6 million accounts, with a killed node: µs for each transaction | 317 | 335 |
| Its p50 / p99, ms | 83 / 425 | **114 / 558** |

So a node at the bound pays for it, perhaps 6% of its processor time. The two nights ran side by side on a machine with a load of 100, and their builds differed by other changes too. Both refused none, and passed their audits.

## The late handoff

At second 2,005 a coordinator was paused, and its locks came free after **7.9 s, where the promise is 7**. The cut before it took 6.2 s, and the other 418 at most 5.2.

For those 37 s I was loading four million accounts into another cluster on the same disk. The three nodes' syncs each took 7 s longer in that minute than in the next, and for two seconds, just as the lease ended, the cluster made a tenth of its commits.
An expiry is an entry in the log, so it waits for a majority's disks. Here all three were one. I did not repeat it.

## Three leads

**The p99 at 60,000 a second on a real disk is still missed, and was not measured again,** for want of 30 quiet cores. It is probably no matter of [cold files](cold-leaders.md), since that run has no change of leader and its data is minutes old.
The stall above points the other way. A bulk load gave a *bystander* on its disk a p99 of seconds, and that benchmark begins just after loading 20 GB, as [its slow spells](night-tail.md#the-profile) did.
`scripts/night-costs` now prints the disk's reads, writes and waits, the host's theft and the background work of a night's worst seconds, which should tell.

**A snapshot opened, and then failed as `too_old`.** The meta group said that a timestamp was readable, and the coordinator pinned it 50 ms later. If the safe point passed it in between, the shards that heard so refused it for good.
The meta group now keeps such a timestamp for one round of the shards' reports. Of scans that opened at the window's edge and then paused for 4 s, 6 of 861 failed before, and none of 632 after.
A timestamp that the safe point has already passed, and that only another's pin keeps, can still be lost in those 50 ms. To renew it there would let a caller who keeps asking keep it for ever.

**The log can outgrow a tight disk while the scrub for an absent peer runs.** That is so, by reading: trimming waits for the scrub, and meanwhile only the limit of 4 GiB for each replica holds.
It costs time and no data. A full disk refuses writes, the scrub ends even on a disk with no room, and the log is then trimmed.
A node with 100 GB scrubs for 250 to 480 s, in which its log grows by 4 to 7 GB at 15 MB a second. A large disk has 5 GB between low and full. So it takes a lost peer, peak load and a disk that is already low.
I left it, since the alternative risks the last copy of a damaged row. I did not run it: a store that fits a test is scrubbed in under a second.
