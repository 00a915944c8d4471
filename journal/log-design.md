# The log: raft-engine, or segments of our own

A checkout waits for three durable rounds, so the log's sync is paid three times.

## What a sync costs

A C loop on one file, 3,000 syncs a case, two passes, on the busy development machine (virtio, ext4). p50 in us:

| | 1.5 KB | 12 KB |
|---|---|---|
| Append, `fdatasync` | 195, 227 | 420, 388 |
| Overwrite, `fdatasync` | 122, 138 | 157, 148 |
| Overwrite, `O_DIRECT`, `fdatasync` | 109, 165 | 148, 132 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 131, 137 | 150, 131 |

So what matters is never to append. I had expected direct I/O to matter as much.

## Three logs behind one trait

1. **raft-engine 0.4.2** with recycling and 64 MiB prefilled (940bd66; measured at 951e1ff). It overwrites
   only files that it has purged, or prefilled at its start. A node with 13 replicas keeps about 2 GB of log,
   so it appends until it has written that much, and again whenever the log grows.
2. **Our own segments**, zero-filled or recycled by a second thread, written through the page cache (e3bee90).
3. **The same with `O_DIRECT | O_DSYNC`** (68132d9, feature `direct-log`).

`examples/checkouts`, 12 replicas, flushes and merges running, every answer checked, on an otherwise idle
32-core EPYC machine, alternately, three runs each. A sync's time runs from queueing the write to hearing
that it is durable, so it includes waiting for the sync before.

| | raft-engine | Segments | Direct |
|---|---|---|---|
| 28,000 checkouts/s for 15 s: sync p50, us | 465-546 | 295-326 | 259-276 |
| p99 | 2,361-2,923 | 1,681-1,862 | 1,432-1,946 |
| p99.9 | 7,722-8,425 | 4,065-4,806 | 3,465-6,584 |
| Log threads' CPU, us a checkout | 14.3-14.7 | 15.7-15.8 | 14.6-15.0 |
| Syncs in the run, thousands | 40-47 | 63-69 | 72-78 |
| 3,000/s for 4 s: sync p50, us | 232-271 | 197-203 | 167-187 |
| p99.9 | 1,534-4,228 | 643-776 | 657-993 |

CPU does not fall with a faster sync, because the thread then syncs more often. These runs are too short
for raft-engine to reach its recycling state, where I would expect it to come close to the segments. I did
not measure that.

## Why segments, through the page cache

Speed alone would hardly justify replacing a library. Damage decided it. By default raft-engine cuts its
last file at any bad record, so one flipped byte can silently drop acknowledged entries, and its strict
mode refuses an ordinary torn write. Here each record starts with its segment's random salt and is written
only after the one before is durable. A bad record with a salt anywhere after it is therefore damage, and
one without is the tail. It also took protobuf 2 and a metrics thread out of the store.

Direct I/O won by about 50 us a sync, and I removed it anyway (55390c1). A lagging follower's entries are read
back on the event loop, and they would come from the disk and not the page cache. Mixing direct writes with
cached reads of one file can also return stale pages, which would look like damage. And it needs a second
code path on systems without it.

## Details that were not obvious

- Padding each record to a block would make a log of small records many times its size. Each write repeats
  the last partial block instead, as PostgreSQL does.
- Writes cover whole blocks, or the kernel would first read a recycled block from the disk.
- After a failed sync Linux may mark the pages clean, and a restart would then read a record that is not on
  the disk. Recovery writes and syncs the last record again.
- A trim drops tens of thousands of index entries. The writer only splits them off, and the other thread
  counts and frees them.

## How it is checked

`tests/crashes` defines `fsync`, `fdatasync` and `write` itself. That lets it fail any call, and rebuild the
folder from only what syncs had covered. All of it passed at once, which proved little, so I removed three
syncs in turn: the log's, a new segment's folder's, and the manifest's folder's. The power-cut test caught each.
