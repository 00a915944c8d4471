# A lock shows what its earlier holders committed

## The problem

The manual says to keep "at most four tickets a buyer" by locking one agreed key and then counting. With ten tabs for each of 20
customers, all 20 got more than four. A grant moved the start timestamp only up to the row's version, and nobody writes a guard. So
the next holder counted at the timestamp that it had been given when it joined the line.

A first call that finds the key free is not safe either. It starts at the lowest of its shards' timestamps, and another shard may have
taken that before the guard's holder committed.

## The options

The rule needs one thing at a grant: the commit timestamp of the key's last holder, or something above it. Anything higher is a
*false move*. That costs a round trip to the primary, another to refresh if the transaction has read without locks, and a conflict if those
reads have changed or it is pinned.

The percentages are the chance of a false move for a key that nobody held. They come from a small model of one shard, with guard keys drawn
from a million (Zipf 0.8), 30 to 200 trials each. At the sale night's peak, a shard that guarded every transaction would have 2,500 a second.

| Design | Guards a second | Age 10 ms | 1.2 s | 15 s | 60 s | The plain checkout pays |
|---|---|---|---|---|---|---|
| Every grant takes a new timestamp, or the shard's highest | any | about 100% | 100% | 100% | 100% | A confirmation in any later call, and in first calls whose shards differ |
| Only grants that waited do | | | | | | Nothing, but it is wrong for a key that came free just before the call |
| One mark for the shard, raised by commits with an unwritten lock | 10 | 11% | 100% | 100% | 100% | Nothing, until anybody uses a guard |
| | 2,500 | 100% | 100% | 100% | 100% | |
| 65,536 hashed marks (512 KiB) | 10 | 0% | 0.02% | 0.2% | 0.9% | One lookup for each key |
| | 2,500 | 0.04% | 4% | 34% | 74% | |
| **The latest 16,384 to 32,768 keys, and one mark for the rest** | 10 | 0% | 0% | 0% | 0% | A comparison of counts at the commit |
| | 2,500 | 0% | 0% | 90% | 100% | |
| A record in the store for each unwritten lock | any | 0% | 0% | 0% | 0% | A second read for each key, on shards that have any |

The store's record is exact, but it is a new kind of row for compaction, snapshots, mending and backups, and a write for each guard. Writing the
guard's own value again would copy up to 1 MiB, show in the feed, and conflict with blind writers. The hashed marks do better than the
list only for old transactions on a shard full of guards, and are never exact. The list is exact at the age of a payment even there, so it was chosen.

It is part of the replicated state and of checkpoints. Kept by the leader alone, it would have to start from the shard's highest timestamp at
each election, and every pinned transaction would then conflict on any key. Nothing is added to the log, since each replica works it out from the
verdict. Old checkpoints need no migration: no transaction but a hold outlives an upgrade, and a resumer starts afresh.

## What it costs

The plain checkout writes all that it locks, so it adds no key, and its grants look into an empty list. Its messages, bytes and log entries are
the same: the request's flag `pinned` became an enum of the same one byte, and the stories that count round trips did not change. A guard that has
changed hands costs what a written row does. The list takes 16 bytes and a share of a tree's node for each key, and is emptied as the history window passes it.

## What I got wrong at first

- I meant to treat a holder's commit exactly as a newer row. But a call whose keys have all been read is sent as pinned, because a newer row would
  fail its refresh. A guard that was read has not changed, so that would have been a conflict for nothing. Such a request now refuses rows and follows holders.
- A commit that waits for a key that it writes is pinned too. It reads nothing more, and would have committed had it come a moment later, so it ignores holders.
- A pinned `skip_locked` passes over newer keys. With the one mark for dropped keys it would have passed over all of them, and said that the show
  was sold out. It fails with a conflict instead.
- A large commit frees its plain locks with its verdict and clears them in steps. Noting 100,000 keys in one step would stall the shard, so its timestamp
  stands for every key until it has been cleared.
- That mark gave pinned transactions conflicts on keys that the commit never held. A new request now waits for the clearing. I first missed the waiter
  whose turn comes meanwhile. It now stays at the head of its line, and is tried again when the commit has been cleared. The checks at the grant
  are the same, so it cannot miss a holder. Those behind it wait that much longer. Other handoffs pay a lookup and a comparison.

## Left

A holder that commits without writing anything counts too, since only its primary knows that. A resumed hold's keys are all noted, written
or not, because the writes are its resumer's. Both can only cause a move to a commit that really held the key, but the second fills the list sooner.
