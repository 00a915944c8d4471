# Scrubbing

**Problem.** Damage was found only when somebody needed the row, by which time the other copies could be gone too.

## Past the page cache

A cached page hides a bad sector. Dropping a file's pages first would evict the rows that checkouts use, so the scrubber reads with `O_DIRECT`, and parses the blocks itself.
It leaves a second chance too: the repair reads through the cache, and often finds the bytes sound there.

## Values

A value's checksum needs its key, so a value file cannot be checked alone. Following each pointer would be one read for each value: about 1,200 a second, all day, for a full shard.
Instead one table's pointers are sorted by file and offset. Each flush wrote its values in key order, so they form long stretches. A pass on demand read 2.3 GB of rows written in random order at 208 MB/s, on a busy disk.

## What a pass covers

| Option | Why not |
|---|---|
| Keep the store's version for the pass | A day of compacted files stays on the disk |
| Go by table number, up to the last at the start | A compaction moves old pointers into a new table, whose values are then never checked |
| Go on to the newest table | Flushes outrun the scrubber, so it never ends |
| **Mark each table, and have a compaction's output inherit the mark** | Chosen. The marks are in the manifest, so a pass survives restarts |

Reading evenly, at 0.4 MB/s, would hold a table and all the value files for up to ten minutes. So it reads one table at 8 MiB/s, and rests until the pass is behind again.

## Its cost

The `checkouts` example, with 6 stores of 100 MB and 10,000 checkouts a second, for 20 s, alternately. The machine's load was 27 to 56 on 32 cores.

| p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No pass | 4.6 | 22.8 | 26.8 |
| No pass either, by mistake: the period was longer than the run | 9.7 | 27.0 | 16.4 |
| Passes on demand without a break | 15.1 | 34.7 | 14.7 |

The first two rows are the same program, so the noise is as large as any effect. Passes on demand took 0.1 to 0.3 of a core. The daily pass reads at a fiftieth of their limit, and an idle scrubber used no measurable time.

On an otherwise idle 32-core machine, a 60 s sale night of 15,000 a second ran on a3a61db alone, and on 73f828e beside `leasehold scrub` in a loop: 14 or 15 passes of up to 8 GB in each run. That was before passes read the WAL.

| Checkout's p50 / p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No pass | 14.2 / 30.8, with 245 s lost to the host | 6.8 / 21.0 | 7.1 / 11.2 |
| Passes without a break | 9.4 / 22.0 | 8.5 / 13.1 | 9.1 / 39.1 |

So passes at full speed add about 2 ms to the median, and the p99's medians are 21 and 22. The daily pass was not timed by itself.

## The cost of upkeep

For one store of 2.3 GB with 4 million rows written in random order, on a virtual disk that other work was using:

| | |
|---|---|
| A scrub on demand | 210 MB/s |
| Mending a block or a value, without the network | 30 to 50 ms |
| Mending a lost table, without the network | 230 MB/s |
| Forking it for a split | 4 ms in the node's loop |
| Both halves dropping each other's rows | 63 s |

```sh
cargo run --release -p leasehold-store --example upkeep -- --dir /mnt/ssd
```
