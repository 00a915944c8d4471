# Loading rows in bulk

**Problem.** A restore ran an ordinary transaction for each 750 rows, all from one process. The aim was 100 MB/s for each node, and 8 CPU seconds for each GB at the nodes.
**The rate now grows with the nodes. The aim for processor time is missed, by nearly a factor of three.**

## Measuring

Three nodes on one busy virtual machine, 3.2 million rows of 340 bytes, 1.09 GB. Figures are CPU seconds for each GB of rows, at all three nodes together, in single runs.

The roofline came from `dd` and a loopback socket. A GB costs 0.25–0.4 s to write past the page cache, 0.5–1.1 s through it, and 0.8 s over TCP.
A row that goes through the log takes three of each, so the kernel alone needs **4.7–6.9**. That leaves 0.1–0.4 µs for each row and replica, and a flush alone takes 0.5.

| | Transactions | Packed rows |
|---|---|---|
| Reactors | 12.9 | 8.0 |
| Flushes | 10.7 | 10.4 |
| The WAL, and making its segments | 3.4 | 2.8 |
| Compaction | 1.6 | 1.5 |
| **All nodes** | **28.7** | **22.8** |
| The command | 6.0 | 3.4 |
| Seconds | 10.9 | 6.5 |

When the nodes also fetch, check and decode the parts, they take about 30.

**Wrong guess:** that the transactions were most of the cost. The lookups and allocations were a fifth. Nearly half is the kernel's, and no function of ours has 2% of the rest.

## Options

| | Gain | Why, or why not |
|---|---|---|
| **A one-shot commit of packed rows, with no lookups** | 6 | Chosen. It has a verdict, checks locks and is in the change log. So elections, splits, full disks, mending, snapshots and the feed needed nothing new. If a row is locked or the shard has split, the coordinator unpacks the rows and goes on as for any commit. |
| Values written past the page cache, no sort of sorted rows, no notes in the hash index | 2 | Built, and timed together on an idle machine with 2.28 GB: 66–68 CPU s against 70, 72 and 101, and 12.9–17.0 s against 12.4–15.2. No faster, and it leaves a restored cluster cold. Dropped. |
| Build each table once, copy the files to the replicas, and log only their names | By the roofline, down to about 7 | Not built. It is the only way to 8. The log would no longer hold the rows, so a replica that lacks a file needs a new way to catch up, and the feed needs the keys. |

At 23–30, 2 TB is about 5 minutes of one core on each of 180 nodes, which then each write 67 GB. So the disks decide a restore's time there, and shipping tables would halve their work. That is the next step if restores must be faster.

## Details that cost thought

**A row's flag says whether it replaces a version,** and a snapshot trusts that. Without a lookup it must be set. But compaction would then take every loaded table for garbage, and rewrite it.
So a second flag has the flush count only the rows that its samples find.

**With no conflict check, a late commit wins.** A node that was paused would go on with a task that another had finished, and undo later commits.
So each load has a deadline in the oracle's time, and a task is repeated only after that. A logged fence at each shard would save the wait of 3 s, but needs every shard up, and stops every other task too.

**A batch must not stand in line.** After three passes a waiter has all its keys kept for it, so one held seat would have blocked thousands of others. The loader sets the locked row aside, and halves the rest.

## The checkout

Its commit request has one more byte, and no more allocations, entries or round trips.

Beside a load of 12 MiB/s into three nodes, with the data in memory and 7 cores of a busy machine, its p99 went from 27 to 30 ms and from 22 to 26 for `restore`, and from 26 to 39 and 24 to 40 for `import`.
An import's batches are six times as large, but one run with small ones gave 18 to 28, so that change was not kept. The import's parsing shared those cores in the first two runs.
One run on a disk that much other work was using gave 427 ms, between plain runs of 52 and 32. The aim of at most half as much again is therefore not shown, and needs separate machines.
