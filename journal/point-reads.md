# Point reads by hash

A sale-night transaction makes 4.2 point reads, and 3.1 of them find nothing. Each passed the Bloom filter of every run, and there are dozens: 22 µs for a row that was found, and 6.5
for one that was not. A prototype kept each plain row's place in a hash table, for 5.5 and 1.4 µs. That table is 1.5 GB for a shard of 33 GB, was never rebuilt, and had no bound.

| Option | Verdict |
|---|---|
| The prototype's, from a key to its value's place | Once it is full it can no longer say "absent". The collector must update it, a restart must rebuild it, and it does nothing for seats or verdicts. |
| An index in each run | One cache miss for each run, as with the filters |
| Fewer runs, now that only keys are rewritten | About 7 µs more of compaction for each transaction, by estimate |
| From a key to the last flush that had it | Built |

The index gives only an upper bound: no newer run has the key. So it may forget. A full bucket drops its oldest key, and the lowest stamp left in it is the bound for every key that is not
there. Collisions, restarts, snapshots and compactions need no code, and a node has one table of a fixed size. A row that is found still costs one block of keys, which is usually cached.
A store that nobody reads adds no keys, so followers cost nothing. A new leader starts with the filters alone, as before.

`scripts/night-costs`, one build with a switch, one run each, on the machine of [value-files.md](value-files.md):

| | Host, s | Reactors, µs for each transaction | Flushes |
|---|---|---|---|
| 30,000/s, without | 78 | 368 | 19 |
| With | 10 | 357 | 29, on a new machine. 21 in a later run |
| 60,000/s, without | 67 | 214 | 17 |
| With | 172 | 195 | 29, on memory and blocks that were new |

## Old versions

A consumer of the feed that was 10 s behind a hot counter made the memtable walk all newer versions for each one that it read. Each key now has a list of its writes, which is searched.
The tables needed no change: the library's index already seeks by key and version.
