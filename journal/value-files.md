# Value files: compaction moves keys

At 60,000 transactions a second 8952d13 refused 13-27% of a minute. Compaction rewrote 4.6-5.7 KB for each arrival, and after 12-15 GB of new blocks the
disk fell from 1,200 to 330 MB/s, with syncs of 18-84 ms. A prototype that wrote large values once took 650,000 refusals to 30,000 by that alone. It could
not restart and collected nothing. [disk-path.md](disk-path.md) had turned this design down for its second read. That read is real, and is measured below.

All figures are from one 32-core EPYC virtual machine with three nodes and the driver, by `scripts/night-costs`. "Host" is the processor time for which
the machine waited during a run. [point-reads.md](point-reads.md) and [sync-spacing.md](sync-spacing.md) have the changes that came with it.

## The design

| Question | Options | Chosen |
|---|---|---|
| Whose files | `lsm-tree` 3.1.10 has blob files, but their writer and reader are private to its own tree, which [we do not use](state-engine.md). Each record also repeats its key behind 38 bytes of header. | Our own, with 8 bytes for each record. We use the library's indirection entries and its descriptor cache. |
| Who collects | A thread that reads a file, looks each key up and writes the live ones again, as in WiscKey. Or the compaction of the keys, as in RocksDB. | Compaction. A value lives exactly as long as its entry, so snapshots and the feed need no second rule, and a moved value cannot race a newer write. |
| When a file may go | A counter of live bytes, or a list in each table of the files that it points to | The lists. A wrong counter would delete data. |
| How large a file is | One for each flush makes 3,000 in a full shard, and 200,000 lines in the manifest. A quiet shard would make thousands of tiny ones. | Flushes append until a file has 1/32 of the store, which leaves about 200. |
| Which values | The prototype took those of 128 bytes or more, from rows without a tag | The same, and 2 KiB with a tag: tags exist to be scanned. |
| The change log | Value files, a part of its own, or stay with the verdicts | It stays. No run of that part gets more than a quarter of its bytes, so runs expire whole. |

Only the first row was decided by reading source. The others were decided by estimate, and the losers were not built.

A whole part is compacted once that frees a sixth of it, and files that are a quarter garbage are then emptied. Emptied files are reused, up to a twelfth of the store.
The table library insists on creating its files, so tables are not reused. I did not measure reuse by itself.

## What it gains

`--rate 30000 --secs 30 --warm-up 10`, one run each. The last two are one build, with a switch, and have huge pages and reactors kept off the disk's interrupts.

| | Host, s | Written, KB | Flushes and compactions, µs | Reactors, µs | Peak memory, MiB | p50 / p99, ms |
|---|---|---|---|---|---|---|
| 8952d13 | 23 | 11.1 | 43 | 410 | 1,087 | 7.3 / 22 |
| Values in the tables | 12 | 10.3 | 27 | 390 | 1,208 | 7.4 / 16 |
| Values apart | 10 | 8.5 | 34 | 357 | 777 | 9.4 / 243 |

The last was the first run on a new machine, as was 8952d13's. Flushes cost 10 µs more whenever memory and disk blocks are touched for the first time.
I did not find the cause of its p99. The ten-minute run below was also the first on its machine, and had no such spell.

At 60,000 a second with `--warm-up 30`, 8952d13 on huge pages refused 649,000 and wrote 11.5 KB for each arrival. This build refused none in two runs, and wrote 9.0 KB.

## Ten minutes, with collection

`--history 60s --every 30 -- --rate 30000 --secs 600 --warm-up 10`, one run, with 57 s lost to the host. The audit passed, none was refused, and p50 / p99 were 7.3 / 18 ms.

| Until, s | Worst p99 of 5 s, ms | Written, KB | Compaction, µs | Tables + values + WAL, GB | Against what must be kept |
|---|---|---|---|---|---|
| 60 | 19 | 9.1 | 8 | 2.4 + 13.8 + 1.3 | |
| 180 | 19 | 11.9 | 39 | 3.8 + 22.2 + 1.3 | 1.4 |
| 300 | 20 | 11.3 | 24 | 4.6 + 24.4 + 1.3 | 1.3 |
| 450 | 19 | 12.0 | 33 | 5.6 + 27.1 + 1.3 | 1.3 |
| 570 | 26 | 12.2 | 33 | 6.6 + 30.2 + 1.3 | 1.2 |

What must be kept is computed from the workload: the keys and values of the live rows and of the window, three times. Collection begins after 160 s, and costs 3 KB and 25 µs for
each transaction. This store is small, and its accounts are replaced every four minutes. Beside 2 TB of past orders a sixth takes far longer to gather, and files are emptier by then.

## What it costs

`examples/separation`: 2 million rows of 500 bytes in one store, three runs. Microseconds for each row, with nothing cached and with all of it cached.

| | In order, in tables | In order, apart | At random, in tables | At random, apart |
|---|---|---|---|---|
| Point read, cold | 91-113 | 136-151 | 111-113 | 130-174 |
| Point read, warm | 5.6-6.5 | 5.5-6.5 | 7.9-9.9 | 5.1-8.5 |
| Scan, as for a backup, cold | 0.59-0.64 | 0.36-0.39 | 0.77-0.83 | 1.32-1.46 |
| Scan, warm | 0.44-0.46 | 0.32-0.34 | 0.64-0.69 | 1.15-1.22 |
| Export, as for a rebuild, cold | 0.40-0.42 | 0.47-0.51 | 0.65-0.69 | 1.29-1.56 |
| Writing | 1.20-1.27 | 0.88-0.93 | 1.38-1.48 | 1.22-1.37 |
| Bytes on disk | 533-538 | 534 | 697-794, in mid-compaction | 534 |

So a cold read takes half as long again, and a scan or export of rows written at random twice as long. That is still 330 MB/s, against a copy rate of 48. I had expected
scans in order to lose too. They gain, because a reader that finds its records adjacent doubles its reads up to 32 KiB, and values no longer pass through the block cache.

The cold scans had memory for all the data, and a system that reads 8 MiB ahead. A scan of random rows that far exceed memory can need a disk read for every few rows. That is not measured.

Twenty-four backups at once of 2 million accounts, from one node with `--memory-mib 256`, took its memory to 357 MiB before and 227 now (one run each, on a busy machine).

## Power cuts

The crash tests fail the upgrade of each old format at every write and sync, and a collection at each of twenty. They then open what was synced, and what was written.

Three virtual machines of 2 cores also lost power together, which drops what was not synced. No node reported damage or was rebuilt.

| When | Result |
|---|---|
| In the upgrade of folders that 8952d13 had written and been killed on. The nodes had done one, two and three of five stores, and each had the next manifest half made. | All 160,675 rows came back with the same checksum. |
| Three times under `sale-night --rate 4000 --accounts 50000 --outside-faults`, with `--history 3s`. Before two of the cuts, each node was frozen while a compaction was writing values. | The audit of 509,504 rows found no violation. |
