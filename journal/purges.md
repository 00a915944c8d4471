# Purges

On an idle cluster, a deleted row was still in every WAL after 40 history windows. Reading the code showed more places where it could stay for ever:

- The WAL's current segment, 32 idle ones, and the end of a reused one, which no record need reach.
- Log that is kept for an absent peer, and copied forward.
- Tables and value files with too little garbage to be worth collecting, and a split child's links to them.
- Emptied value files that wait for reuse, and the end of a reused one.

| Option | Verdict |
|---|---|
| Overwrite each value when its entry is dropped | Little I/O. But a split's halves share files, and keys and small values are in checksummed blocks. |
| A key for each row, which is destroyed | The keys need a store with the same problem, and every read pays. |
| Zero each segment before it is reused | Doubles the WAL's writes on the disk that commits wait for. |
| Collect when garbage reaches an age | Needs a durable age for each file's garbage, and misses reused files. |
| A periodic pass, with a fence | Built. Files from before the pass take no more data, and go if any byte of them is not live. |

## Where a row is copied to

| Place | Has | Goes |
|---|---|---|
| Log entries, in the WAL and its spare segments | Keys and values, also of rolled-back writes | With the WAL's next pass |
| Old versions, in tables, value files and spare value files | Keys and values | With the pass after their history has ended |
| A row's last deletion | The key | With the pass after every earlier snapshot has ended, which is [too late](bugs/deleted-rows-that-stay.md) for named ones |
| Manifests | The first and last keys of tables, and the bounds of holes | With those |
| The change log | Keys | As verdicts do, once no consumer needs them |
| The expiry queue | Keys | When it is [rewritten](bugs/expiry-queue-upkeep.md) |
| Checkpoints: locks, intents, carried values and counters | Keys and values | With the first checkpoint after the transaction has ended and been delivered |
| Checkpoints: saved holds | Locked and written rows, and the keys that were [only read](bugs/deleted-rows-that-stay.md) | The same |
| Checkpoints: ranges that were given up | Their bounds | A history window after the reopening |
| The other half of a split | Whole files | With its first compaction or pass |
| The remains of a hole, an old store that is kept for one, and `log.damaged*` | Whole files | With the mend, or by hand |
| The node's own log, on standard error | The key of a damaged value | By hand |

## The period

These are estimates, not measurements. Take a replica of 33 GB, with 5 GB of tables and garbage in every value file. A pass moves 28 GB of values, an eighth at a time, and rewrites the tables nine times: 73 GB.
A node with 20 such replicas needs 12 hours at the pacer's lowest rate. So a bound of a day would keep compaction running all the time, also through every sale.
With 7 days a pass begins every 2.8 days, which is 0.3 MB/s for each replica. It can then wait 34 hours for a sale to end. A store without garbage is not rewritten at all.

A compaction that has begun does not stop for load. It is an ordinary collection, and takes about five minutes at that size.

## The WAL

My first design left the old segments and then trimmed what was in them. But leaving them is what makes the recycler copy a quiet group's entries forward, past the fence. So a pass trims first.
Each of its two stages waits an hour before it forces a trim, so that no follower or snapshot loses entries that it was about to read. A busy node has trimmed them long before, and pays only for zeroing or replacing its segments once.

The checkout gets no new message, entry or allocation.
