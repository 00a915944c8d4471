# A checkout got its seats, and a full shard refused it only at its commit (partly fixed)

**Found by** reading the design. Ann locked a seat, the shard of her order filled, and her commit failed as `disk_full`.

| Cause | Fix |
|---|---|
| A shard took the last timestamp that it had heard of for the moment at which it filled. On a quiet shard that is seconds old, so Ann seemed to have begun later | The leader asks the oracle. Until the answer, or 2 s of silence, it refuses no commit |
| A later lock can move a start timestamp past that moment | A shard also lets through whoever had a lock there before |
| There was one such moment for both levels, so exhaustion refused a resumer that had begun on a full shard | There is one for each |
| Only a transaction's first lock on a shard was refused. One that had a record or a guard key there got its seat | Every new lock on an absent row is refused |

**Cost.** One question to the oracle when a shard fills.

## Open: a shard that was full before the checkout began

**Tried, and undone.** A transaction of another primary could write 64 KiB, until half the reserve had gone. An independent tester, which is a model, showed that this only moved the refusals.
On small disks 3,300 orders exhausted the shard in under 10 s. Later checkouts were refused as before, and so was a paid hold, for which that room had been kept.
Letting such holds go on below half would leave them little room, which a compaction can take for a moment. Letting them go on always could fill the log, and so stop the heartbeats.

A disk cannot take orders for ever, and the store learns an order's key only at the commit. So it must refuse either then, or every lock on every shard, since any may lead to such an order.
The second would stop 60 shards for one, and all deletions with them. A shard without a majority poses the same choice. An application that locks its order's row as absent, with its seats, hears in time.

**Why the tests missed it.** The story's checkout wrote only where it had locks, and the seeds accepted any refusal by two full disks. They now also judge who is refused.

**Tests.** `crates/sim/tests/full_disks.rs`, whose `a_checkout_is_not_refused_at_its_commit_by_a_shard_that_was_full_before_it_began` is expected to fail.
