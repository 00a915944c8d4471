# Where old versions live

Three nodes on one disk wrote about 20 KB for each transaction of the sale night, and I suspected those bytes of its tail
([shifts.md](shifts.md)). Before building anything I measured what removing them could give, with a build that could be
told to skip work. One quiet machine, `sale-night --rate 30000 --secs 48`, in this order:

| Build (81059a0 with switches) | MB/s | Checkout p50 / p99 ms |
|---|---|---|
| As it was | 500-600 | 11.3 / 33.2 |
| Hardly any merges (the host took 85 s of processor time) | 310 | 12.9 / 36.7 |
| Hardly any merges, and no copy of replaced rows | 230 | 9.0 / 15.6 |
| As it was, twice more | 520-600 | 12.2 / 29.8 and 12.1 / 28.6 |
| Hardly any merges | 320 | 10.1 / 18.3 |

So half of the p99 was bytes. Merges were the larger part, and the copies the rest.

## The copies

The first design kept each row's newest version in one key space and replaced ones in another. Followers never read, so
the leader put the replaced row in the log. Every value was thus logged twice, flushed twice, and merged in both spaces.

| Option | Verdict |
|---|---|
| Followers read the replaced row themselves | A read for every write on two more replicas, and a cache for them. Not built. |
| Keep the copies, and never merge them | Saves a third of the cost at most, and a backup's reads would seek in hundreds of runs. Not built. |
| Large values in files of their own, as WiscKey has | Two disk reads for a cold row, and a second collector. Not built. |
| Leave the old version where it is, and number versions by commit timestamp | Built (9f00882) |

A replaced version is then the same bytes that were once the newest. The table library finds the highest version under a
timestamp by itself, so the shard lost code: no history keys, no gaps that stand for deletions, no row remembered with each lock.

Replays worried me most, since a replay writes old versions into runs that are newer than their successors. But it writes a
suffix of the log, so the last copy of a version always comes after the last copy of every lower one. The first run with a
version under the timestamp therefore has the right one.

## Wrong guess: that versions can lie side by side

9f00882 had all of a key's versions in the same tables, and a scan stepped over 16 and then sought past the rest. Every test and
the sale night were content. Then I added a case that I had not tuned for to `examples/sizes`: 1,000 rows of 200 bytes under
one tag, each written 1,000 times within the history window. Microseconds for each row, on a shared machine:

| | Two spaces (81059a0), two runs | Side by side, one run | Older versions apart, two runs |
|---|---|---|---|
| Scan the newest, a second time | 1.4-1.5 | **58.7** | 2.2, 2.8 |
| Get the newest | 1.4-2.8 | 2.0 | 0.9, 1.2 |
| Scan the oldest, a second time | 34-40 | 56.5 | 10.4, 10.3 |
| Get the oldest | 35-44 | 10.0 | 8.6, 10.7 |

A scan had to seek once for each key in each run. Now a run has two sequences of tables, and whoever writes it puts a key's
first version in one and the rest in the other. Merges read both, so nothing changed in what a run holds. It also lets a
table of older versions go whole when its time is up. A separate part for older versions would have saved merging them too, but
a deletion could then be collected before the version under it, which a snapshot would bring back.

## The merges

Tiers were four runs wide because a seat map seeks in every run. But seats are few bytes, and accounts and orders, which are
nearly all the bytes, are read by key through filters. So rows with a `{tag}` now have runs of their own, four wide, and
the rest are eight wide. Wider tiers for all had been tried, and had only slowed the scans.

A full merge used to begin whenever the newer runs were half the size of the oldest, in case they all replaced something.
During a load they replace nothing. Tables now count the entries that say they replace a version, and a full merge waits until it
would free a third.

## What it gave

Three alternating sale nights of 60 s at each rate, on one quiet machine. The new build also has the changes of
[shifts.md](shifts.md#4-where-the-rest-goes).

| Rate | Build | Checkout p50, ms | p99 | Payment p99 | MB/s |
|---|---|---|---|---|---|
| 20,000/s | 81059a0 | 9.8, 10.1, 8.3 | 28.6, 23.6, 18.9 | 32, 27, 22 | 390-440 |
| | 7d129a6 | 7.3, 7.0, 8.1 | 14.8, 13.0, 16.2 | 17, 14, 19 | 170-300 |
| 30,000/s | 81059a0 | 13.3, 14.5, 12.3 | 211, 143, 108 | 255, 158, 126 | 520-630 |
| | 7d129a6 | 10.2, 8.9, 9.1 | 51.4, 18.0, 17.6 | 60, 21, 20 | 210-400 |

The price is in the table above: a scan of rows with very many versions takes up to twice as long. After 170 s of payments with a history
window of 20 s, the stores held about as much as the ledger rows alone, and resident memory was level.

## The upgrade

A store of format 1 is rewritten through the path that takes in a snapshot, when it is first opened. Reading both layouts side
by side would have spared that pause, but would have stayed in every read for ever.
