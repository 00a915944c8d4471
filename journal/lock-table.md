# A lock table whose steps do not grow

## The problem

Two clients that each locked 100,000 keys of 4 KiB, within the limits, stalled nodes for 7 s. Handoffs were late and live holders
expired. In 46b102b five things took time in proportion to the table or to one transaction, all on the node's thread: serializing a
checkpoint, cloning the state on taking office, dropping it on leaving, clearing a transaction, and the sweeps. The only bounds were
counts for a whole shard, so one client could reach them and have everybody refused.

## The design

| Step | Now |
|---|---|
| Checkpoint | A copy-on-write snapshot, turned into bytes in pieces on the store's thread |
| Taking office | The same kind of copy. The key index is built in steps, and a follower keeps one ready from about 50,000 locks |
| Leaving office | The copy is freed a part at a time, as entries are applied |
| A large verdict | One effect decides. The rest is cleared about 1,000 intents or 4,000 locks to an entry |
| Sweeps and listings | A cursor, 2,048 transactions to a step |
| A request | 1,000 rows from the client, and at most 4,096 |

A rolled-back transaction holds nothing from its first effect on, however long its clearing takes. The first design freed each lock when
its step came. With batches up to 4 ms apart, a dead client's two million locks would have taken seconds, against P4.

The log names a held lock by its position in its transaction, so a follower never hashes a key and a prewrite does not repeat it.

Memory is shared by the dynamic threshold of switch buffers: a coordinator may grow only while it has less than is free. A fixed share for
each coordinator would either be too small for one gateway or too large for 400 clients. The asking transaction counts twice, or one large
transaction behind a gateway would shut out that gateway's small ones.

The simulator's transactions are tiny, so it would never have cleared one in steps. A third of its seeds now use a step of one lock. Two planted
bugs, a reader that sees half a commit and a leader that trusts half an index, are caught by the first dozen seeds and by no story.

Still in proportion to the table: reading a checkpoint, at a start or at the end of a snapshot, and copying the list of pages on taking
office, at one pointer for 32 transactions.

## Results

Three nodes on one machine, two clients that lock keys of 4 KiB, and 48 small holders beside them, of which half are killed. One run each.

| | Locks granted | Worst handoff after the lease | Live holders expired | Peak memory of a node |
|---|---|---|---|---|
| Keys of 4 KiB | 32,000, then the limit of 64 MiB | 0.02 s | 0 of 96 | 442 MiB |
| Keys of 600 bytes, four clients | 380,000, then the last client's share | 0.04 s | 0 of 120 | 950 MiB |

`examples/neighbour` times one-row transactions beside a transaction of 80,000 rows. The worst of them, in ms, over three runs on a 32-core machine,
with the nodes on its disk. The host took up to 44 s of processor time from a run of the first two columns, and under 1 s from the last.

| The large transaction | 46b102b | c18b472 | With reactors |
|---|---|---|---|
| Locks on one shard | 31-78 | 8-61 | 8-63 |
| Commits on one shard | 152-207 | 24-59 | 30-50 |
| Rolls back on one shard | 20-42 | 13-17 | 7-57 |
| Commits on all shards | 52-70 | 30-44 | 13-17 |
| Locks or rolls back on all shards | 10-101 | 16-81 | 6-67 |

The aim of 30 ms is missed. The large commit itself fell from 368-464 ms to 174-239, and its rollback from 110-162 to under 10. What is left comes and goes, also
while a rollback gives the shard next to nothing to do, so it is probably the store's flushes of the rows just written. That was not confirmed. A commit also
has 8,000 rows on their way at once, which one reactor may take in a single round.

## Processor time

A harness drove 12 shards, each a leader and two followers, with the sale night's checkouts and payments at 30,000 arrivals a second, on one thread
with no Raft, network or store. Three runs each on a quiet 32-core machine, in µs for each arrival.

| | All three replicas | Leader | Both followers | Bytes of entries, three copies |
|---|---|---|---|---|
| 46b102b | 31-34 | 18-20 | 13-14 | 3,512 |
| Slots, with votes switched off | 23-28 | 16-19 | 8-10 | 3,248 |
| Slots, with [votes](votes.md) | 28-33 | 19-22 | 9-11 | 4,298 |

So the table saves a quarter, mostly on followers, and votes spend most of that. The floor of 7 µs is far off. The profile is flat but for cache misses: clearing a
transaction that is a second old is 10%, copying 8%, entering one in the directory 6%, and the first write to its page 5%. Each replica
still allocates once for a transaction and once for a value, and the leader does everything twice. The next steps would be to name transactions by slot
in the log, and to give the leader one table and an undo log.

## What I got wrong

- **A persistent B-tree is cheap enough.** I counted 60 ns for a warm lookup. A checkout's entry is 1.2 s old when it is next touched, so
  nothing is warm, and the tree took 12% of the nodes' samples on a sale night, on a busy machine. Slots in copy-on-write pages replaced it. It is in 10696b6.
- **Thirty bytes hold a key.** The workloads' seats and orders have 36 and 34, so each cost an allocation until the inline size became 38.
- **Every vote must be in an ordered map**, for scans. Only scans across tags read that map, and a sale night has none. A leader now orders
  only the kinds of keys that it has been asked about.

Not built: followers that keep only each transaction's raw effects. Releases would have needed a compaction of their own, and every later
kind of effect two implementations.
