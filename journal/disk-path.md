# The disk path: fewer rewrites, short restarts, and scans past deletions

At 30,000 transactions a second 46b102b wrote 11 KB for each, 4.8 of WAL and 6.7 of tables, and the disk gave way before anything else. In a profile of
`sale-night --rate 12000` the WAL's thread had 12% of the nodes' samples, flushes and compactions 13%, and reads about 6%.

Figures come from two machines: one of 32 cores with a load of 35-120, and a separate one that lost 30-55% of its time to its host. **No latency was measured on a quiet machine.**
Bytes, counts and the restart repeat well, processor time within about a third, and tails not at all.

## How often a value is written

| Option | Verdict |
|---|---|
| Once: tables point into the WAL | The only way under 7 KB, as it turned out. But a cold row costs two disk reads, a backup or a rebuild reads at random, and the WAL needs a collector. A shard of the fleet flushes 2 MB a second and reads one cold row for each transaction, so that is the wrong trade there. Not built. |
| Compact the keys, and leave values in the flushed files | The same second read, for the young rows only, and reference counts on files. Not built. |
| Wide tiers everywhere | Tried [before](versions.md#the-merges): it slowed scans. |
| Wide tiers, narrowed where scans have paid for it | Built |

Runs of about a memtable's size now wait for 32 of their kind, not 8, so a shard's first 400 MB are never rewritten, and a full one is rewritten three times in place of
nearly four. Each scan earns its part 1 KiB of compaction for each run that it seeks in. So followers, which never scan, stay wide, and the fixed narrow tiers of tagged
rows and verdicts are gone.

Bytes that the disk took for each arrival, over 20 s of `sale-night --rate 30000` on the starved separate machine. Each is one run, and all refused work, which lowers them:

| Build | Refused | Bytes | Flushes and compactions, us | WAL, us |
|---|---|---|---|---|
| Tiers of 8, rare checkpoints, no pacing | 22% | 6,990 | 25.5 | 17.5 |
| As built, with pieces of 128 KiB | 25% | 5,700 | 20.0 | 7.5 |
| As built, with a delay before each sync, two runs | 1% | 7,470 and 7,580 | 21.0 and 19.8 | 13.4 and 19.6 |

Two further runs gave 47,000 and 49,000. That is what the loading would add, so my script probably began counting too early. I did not repeat them.

So the figure is about **7.5 KB, against a target of 6.5**. By `wchar` at a lower rate, the WAL has about 4 KB of entries and 0.4 of repeated blocks, and tables and
checkpoints 3 KB, with next to no compaction. What is left is two copies of each value on three replicas. Over hours, compaction adds up to three more.

## A restart on a slow disk

A starting node read every segment: the needed ones, up to 1 GiB that waited to be recycled, and the empty spares. It also opened every table. And with a checkpoint each 64 MiB
for each replica, much was needed.

| Change | Why |
|---|---|
| Find the newest record from the end, and read only from the segment that it names | Recycled and spare segments were most of a small WAL |
| A checkpoint with each full memtable, and after 8 s and three segments | The flush happens anyway. A bound in seconds suits any disk, since it reads as fast as it wrote. |
| Only while the checkpoint is at most 256 KiB plus an eighth of the writes | A huge lock table must not be saved every few seconds |
| Key ranges in the manifest, and tables opened in the background | A full shard has a thousand tables of five reads each. Not measured by itself. |

Three nodes, six shards, `sale-night --rate 2500`. One node was killed, its files were dropped from the page cache, and it was started in a cgroup of 15 MiB and 400 operations a
second. Both builds ran at the same time, three restarts each:

| | Read before it listened, MiB | Listening after, s | Ready after, s |
|---|---|---|---|
| 46b102b | 432, 517, 523 | 29.0, 34.6, 35.1 | 29.1, 34.6, 35.2 |
| Now | 26, 26, 42 | 1.8, 1.9, 2.9 | 2.0, 2.3, 3.0 |

A node that keeps log for an absent peer still reads all of that. An index at the end of each segment would spare it. I did not build one, since damage there would then be found while the node serves.

The short WAL also needs fewer new segments, each of which is first filled with zeros: in 20 s of `examples/checkouts --rate 20000` it grew to 270 MiB, not 657. That run
wrote 3.8-4.2 KB for each checkout, against 4.9-5.2 with the old settings (three alternating runs).

## Syncs that wait behind tables

The machine's disk has one queue and no forced unit access, so a sync flushes whatever was written before it. No scheduling in the node can avoid that, only bound it. Before, 12 evenly loaded
stores flushed together, at full speed, with up to 2 MiB in flight for each node. Now each store's first memtable has a random size, tables go in pieces of 256 KiB, and the rate follows the load.

**I could not show that it helps.** Sync p99 in ms, `examples/checkouts --rate 20000`, four alternating runs at a load of 54-84:

| | Sync p99 | Flushing, us for each checkout |
|---|---|---|
| Pieces of 512 KiB, not paced | 11.3, 12.8, 13.0, 14.6 | 6.2-6.9 |
| 512 KiB, paced | 8.2, 9.1, 11.5, 15.6 | 6.3-8.0 |
| 128 KiB, paced | 9.9, 10.8, 13.3, 14.3 | 7.9-9.8 |

Other work on the same disk decided those tails. Small pieces clearly cost processor time, and on a disk of 15 MiB a second two large ones take 66 ms, so 256 KiB is a compromise and not a measured best.

**My first pacer refused work.** Its rate rose with the bytes that waited, by 2 a second for each. A bulk load into one shard filled three memtables while the first stood behind a paced
compaction, and got `Overloaded` in three runs of three. The rate now follows how fast the memtable filled, and a flush that has not begun adds 256 MiB a second.

Waiting 1 ms after a busy sync cut the syncs of that example from 15,000-46,000 to 9,000-14,000, and the WAL's processor time from 10-17 us to 9-11. A loaded machine batches by itself,
and on a quiet one it would add that millisecond to every round. It is not in the product.

## A scan past a million deletions

Deletions stay for the history window, because older snapshots need the rows under them. A scan for the first live row stepped over each.

| Option | Verdict |
|---|---|
| Compact the deletions away from the newest versions | Needs a compaction of the whole part for each burst |
| Range deletions in the API | A queue deletes rows one by one |
| Remember ranges in which all rows are deleted, and jump over them | Built. It replaces the full compaction that scans used to provoke. |

A compaction changes nothing that a read sees, so such a gap stays true until a flush puts a row in it. Gaps are kept in memory only. A store looks for them after a burst of deletions and where scans have lost time,
so they come back after a restart. Gaps that touch are joined only after 10 s, or a busy queue's gap would always be a little too new for a snapshot.

`examples/sizes`, one node, 12 shards, in ms:

| First row of the range | The first scan | Later scans |
|---|---|---|
| All shards, before the deletions | 34 | 0.9, 1.0 |
| Past a million, at once and then every 0.2 s | 54 | 2.6, 1.1, 1.4, 1.9 |
| One shard, before | 18 | 1.0, 0.5 |
| Past a million | 10 | 1.0, 1.4, 0.9, 0.8 |

That is one run at a load of about 50. An earlier one had clean scans of 0.1-0.3 ms and 0.4-1.3 past the deletions. With no gap found yet, the scan of all shards took 573 ms.
My first two rules for when to look left thousands of deletions of a burst's end in each shard's memtable, and scans of 12 ms.

The first scan after any burst of writes also indexes the memtables, which is why the first column is slow for a clean range too.

## Processor time

The memtable keeps keys apart from values, since sorting them missed the cache: `memcmp` in flushes and compactions fell from 4.0% of the nodes' samples to 0.2%, partly through fewer compactions. A recycled segment keeps its cached pages, whose
allocation was 2.6%. In a later profile, of a faster node, the WAL had 7.7%, flushes 5.1% and reads about 8%.

Reads did not get cheaper, and have more filters to pass. Their time is cache misses in the table library's filters and index blocks, and one `pread` and allocation for each block.
A table format of our own might halve that, at the price of rewriting every table in an upgrade.

## RocksDB again

`git show 537e73f:journal/rocksdb.patch` puts RocksDB 11.8 under `examples/checkouts`. One replica had 5.7 GB of accounts in a cgroup of 1.5 GB, under 2,500 checkouts a second for 30 s, three times in
turn. That is a sixth of a full shard, at a load of 37-88, with other work on the disk.

| | Ours | RocksDB |
|---|---|---|
| A checkout's reads, p50, us | 193, 182, 197 | 211, 239, 216 |
| p99, ms | 2.7, 3.3, 1.0 | 3.7, 1.9, 1.9 |
| Processor time without the WAL's, us for each checkout | 193, 159, 181 | 302, 254, 227 |
| Checkout p99, s | 0.49, 11.8, 0.03 | 8.5, 7.1, 1.2 |
| Loading, s | 57, 71, 51 | 17, 16, 16 |

The example reads on one thread with no reading ahead, so any slow spell of the disk became a queue, and the checkout's p99 says nothing about either store. Reads are level and ours uses less processor time.
RocksDB loads three to four times faster, probably because it moves tables of ascending keys without rewriting them. I saw no reason to switch. **Whether its tail is shorter on a quiet machine at full size is still open.**

## Whole sale nights

Runs of 60 s at 30,000 a second wrote 10.5-12.2 KB for each transaction, not 7.5, and ended in a burst of 700-940 MB/s ([race.md](race.md)). Each store now draws how many runs it compacts at once.
That removed the burst, but left the bytes at 11 KB and did not shorten the p99. MB/s in each 5 s, in two runs of cfd3e1a:

```text
435 383 336 263 315 453 297 273 277 278
256 370 362 351 326 322 276 306 325 401
```
