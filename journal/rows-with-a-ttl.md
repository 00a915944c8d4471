# Rows with a ttl

A checkout writes an idempotency key, which should go after a day. It must never go early, snapshots must stay repeatable, and other rows must cost no more.

So a read never looks at a clock. The shard's leader deletes the row by an ordinary commit, and snapshots, conflicts, the feed and backups need know nothing.

## Finding the rows that are due

| Option | Why not |
|---|---|
| An index in memory | A day of checkouts does not fit, and a new leader would have to read every row |
| Sweeping all rows | Rows without a ttl would pay, and a large shard takes far more than a minute |
| A new part of the store | Snapshots, splits, mending and the disk format would each have to learn of it |
| A second, hidden row | Every scan and the feed would have to hide it |
| **A queue beside the verdicts** | Chosen. It is copied, split and mended with those |

A record of the queue is only a reminder. The sweep deletes a row only if its newest version is the one that the record names, and nobody holds it. The version itself has four more bytes, so that a backup can carry the ttl.
A restore starts the ttl anew. So does giving up a damaged part of the queue, whose [upkeep](bugs/expiry-queue-upkeep.md) also takes out deleted and moved keys.

## The clock

Wall clocks can be wrong, and the oracle's timestamps leap at a restore or a repair. The lease clock is in every log entry already, so the queue follows that.

Two guesses were wrong, and seeds found both:

1. "The lease clock leaps only when all machines boot." It also follows any one replica's jump, so an hour's jump expired a row. Gaps of over 3 s between entries then stopped counting, and 3 s was added to each ttl.
2. "One leap at a time." Two nodes jumped by about 2 s each, within 70 ms. Now a gap of over 1 s counts as half a second, so the margin covers three leaps of any size.

No margin covers every number of leaps, since a clock that keeps leaping is just a fast clock. The price is two log entries a second on an idle shard that has such rows, and expiry that is late by the length of each outage.

## Measured

`order_lists`, a client example, on three nodes and three shards that shared seven cores with the client. Each checkout wrote a key with a ttl of 5 s.
Over 40 s at 9,800 checkouts a second, no key was seen more than 3.3 s after its ttl, of which 3 s is the margin. It looks once a second.
