# The state store: fjall, RocksDB, or a tree of our own

Reads run on the event loop, which also sends Raft's heartbeats, so nothing that they touch may wait for a
sync. The log is the journal and all writes are blind, so the store needs neither a journal nor snapshots.

## Why not fjall's tree

The first plan was `lsm-tree`, fjall's engine. Earlier measurements of fjall had shown stalls of 0.5 to 0.8 s
in every write run. The source of 3.1.10 shows a likely cause: a merge finishes and syncs its last table, and
then syncs the manifest, while holding the version lock that every read and insert takes. Moving writes to
another thread would not have saved the reads. I rejected it on that reading, and did not build it.

Its tables are good, though: blocks, checksums, partitioned indexes and filters, and a shared cache. So the
store keeps that layer, and has about 1,400 lines of its own for memtables, runs, merges and the manifest.
The price is an exact version pin, because that layer is outside the crate's stability promise.

Two traps in it: an empty key panics, and a table's footer is parsed before its checksum is checked, with a
count from the file sizing an allocation. Keys get a prefix byte, and the manifest checks the footer first.

## Against RocksDB

RocksDB 11.8 went behind the same trait (68132d9 and f95a0cc, feature `rocksdb`; removed in 6fdaed4): a
database for each replica, three column families, no journal, atomic flush, levelled compaction at low
priority, partitioned filters, the same cache size and the same expiry rule.

`examples/checkouts`, 20 s, a 10 s history window, every answer checked, on an otherwise idle 32-core EPYC
machine, alternately, three runs each. CPU is for the whole process, including the log and the generator.

| | Ours (081daeb) | RocksDB |
|---|---|---|
| **12 replicas, 20,000 checkouts/s** | | |
| Checkout p99, ms | 2.6, 4.5, 3.7 | 72, 8.7, 87 |
| A leader's reads for one checkout, p50, us | 14-17 | 35-39 |
| Longest read, ms | 7-15 | 0.6-12 |
| CPU, us a checkout | 54-56 | 69-70 |
| of which the event loop | 22-25 | 41-45 |
| of which flushes and merges | 8.9-9.5 | 9.0-9.5 |
| **1 replica of 2 GB, 64 MiB cache, 10,000/s, just after loading** | | |
| Checkout p99, ms | 4.0, 5.0, 5.8 | 36, 114, 646 |
| Reads, p50, us | 21-24 | 42-52 |
| CPU, us a checkout | 128-134 | 165-198 |
| of which flushes and merges | 38-43 | 54-86 |
| Loading, s | 11.7-14.3 | 7.8-12.0 |
| Clean build on 32 cores, s | 27 | 145, with installing libclang |

Both passed the kill and power-cut tests. RocksDB first failed the power cut, through my own mistake: the
adapter did not sync the folder above a new database.

The comparison favours ours in one way. RocksDB was written to on the event loop, which was close to full in
those runs, and that is most of its tail. A thread for applying would move that cost, though not remove it.
RocksDB loads faster and has a decade of use behind it. But it was slower at reads and no cheaper at merging,
and it needs libclang and a C++ compiler. Ours stays.

## Against RocksDB, on a full shard

`git show 2081322:journal/rocksdb.patch` puts RocksDB 11.8 under 349505f, with reading ahead, so only the store differs. These are single runs of
[`scripts/full-shard --cgroup G`](full-size.md), in this order: 33 GB in 4 GiB, and 2,500 transactions a second, on the same 8 cores. Other
work used the machine's other 24.

| | Ours, merging everything | RocksDB, `--no-merge` | Ours, `--no-merge --kills 0 --secs 1200` |
|---|---|---|---|
| Seconds | 1,500 | 1,500 | 1,200 |
| The machine's load: median, range | 16, 11-48 | 15, 4-44 | 27, 10-49 |
| Checkout p50, p99, p99.9, ms | 2.5, 20.1, 34.6 | 3.0, 8.5, 26.2 | 4.5, 27.9, 48.1 |
| Seconds whose p99 passed 50 ms; the worst | 10; 68 ms | 7; 110 ms | 18; 109 ms |
| Refused, leases lost, violations | 0 | 0 | 0 |
| Node's cores | 1.67 | 1.99 | 1.78 |
| Written, with the log, MB/s | 43 | 26 | 17 |
| Loaded tables rewritten | All | 0.2 GB | 0.4 GB |
| Peak resident size, MiB | 1,175 | 893 | 1,387 |
| Loading; the audit, s | 177; 97 | 309; 189 | 348; 111 |
| Start to first read after a SIGKILL under load, s | 0.7, 1.1, 0.9 | 1.5, 1.2, 1.2 | |
| Violations in the audit after those | 0 | 0 | |

Both meet the target. RocksDB had the better p99, by two to three times, and needed less memory. Ours needed 10-16% less processor time, and
restarted and scanned sooner.

I expected the forced merge to explain the p99, and made the third run to show it. That run was worse, on a busier machine. So either the
machine's other work moves the tail more than the engine does, or ours has a tail that I have not found. Runs that alternate on a quiet machine would
tell. Ours stays the default: it is within the target even while it rewrites everything, it is cheaper to run, and it needs no C++ build.

The comparison favours RocksDB in that it had the quietest machine, and in 25 minutes its compaction had hardly touched the loaded tables, so
its lasting cost is not in these figures. It favours ours in that the adapter is not tuned. That writes on the event loop, and a row's versions are key
suffixes, so a point read is a seek through prefix filters and not a `Get`. It also copies no snapshots, and never collects a row's deletion.

## Memtables: no thread, and no index until asked

I had planned to apply writes on another thread. But a write can be one copy onto a buffer, which is cheaper
than handing it over, and two of three replicas never read. So indexes are built by the first read that needs them.

At first there was one index, a B-tree. In a profile of the `checkout` workload, `memcmp` and the B-tree's own
code were 10.4% of a node's samples. Point reads now use a hash table, and a scan inside a `{tag}` uses a small
tree for that tag. `memcmp` and the memtable's reads then came to 5.8%. Both profiles were taken on a busy
machine, and `memcmp` has other callers too.

The cost is the longest reads above: the first read after an election, or the first scan of a kind, indexes up
to 16 MiB at once.

## Merging

Levelled compaction rewrites a byte about ten times for each level. Tiers rewrite it about once for each, and
cost reads more runs, which Bloom filters mostly skip. The usual objection to tiers is a full merge that needs
twice the disk and cannot be interrupted. Here each run has a lower bound that moves as a merge commits table
after table, so neither holds.

A count of expired entries alone would never clean a small deleted range in a large store. Scans count the
expired rows that they step over, and ask for a full merge once that waste is comparable to its cost. The test
for this found a bug: flushed memtables were released only by writes, so on an idle
replica scans kept seeing the deletions.

## A disk that cannot keep up with the reads

Six machines were restarted with cold caches on disks capped at 400 operations a second, and committed nothing for 17 s. Reading
ahead held 256 calls and passed the rest to the loop, which is the worst thing to do when the disk is the reason. It now holds 32 MiB
of them. I tried that with three nodes under 2,000 a second, their page cache dropped every second, and 400 reads or 15 MB a second
among them for 12 s. One run each:

| Held at most | Stalls of a loop | Leaders deposed | Leases lost | Commits meanwhile |
|---|---|---|---|---|
| 256 calls | 30 | 15 | 2 | Next to none |
| 32 MiB | 10 | 9 | 0 | Next to none |

So it helps, but is no cure. The loop still reads now and then, and one read behind that queue is enough for an election. A cure
needs a shard that can set a request aside at a miss, and I did not build that.

## A bug that the crash tests missed

A review found that a restart trusted a manifest whose rename had never been synced. The node would trim its
log by that checkpoint, and a later power cut would bring back the older one. It takes a kill and then a power
cut, and the tests had tried each alone. Loading a store now syncs its folder, and a test does both in turn.
