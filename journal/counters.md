# Counters that do not queue

## The problem

A merchant's balance or a tier's remaining tickets is in every checkout. Under a lock that row takes one commit for every two durable
rounds, and if it is locked before the payment, one for every payment. `add` and `take` must let any number of open transactions share it,
and still give snapshots, a floor of zero, and the handoff.

## Where the deltas live

Verdicts reach a shard out of timestamp order: an add that committed at 25 is resolved before one that committed at 20. The store takes a
key's versions only in rising order. Only the last option was built; the others were ruled out on paper.

| Option | |
|---|---|
| Split the counter over N locked rows | Needs no new mechanism. But N open payments fill it, and a `take` has to hunt for the part that has enough. |
| A new kind of row, which holds a delta and is summed by reads and compaction | Touches the store, scans, backups and the disk format. A read of a hot counter would sum thousands. |
| Write each version at once, and rewrite the later ones when an earlier delta arrives | Breaks the store's order, and rewrites as many versions as are under way. |
| **Keep committed deltas in the replicated state, and fold them into plain versions once nothing can land below** | Chosen. The store, backups and readers see plain rows. |

The fold needs no log entry: every replica does it when a verdict or a raised floor is applied. So "no prewritten delta at or below my
timestamp" already means "all folded", and a reader has no sum to make. It waits for prewrites as it did before.

## A reservation is a lock request

`take` could have had its own request. As a *shared* mode of the lock request it gets sequence numbers, the opening of the record, queues,
watches, deadlock detection and detach for nothing. The mode is per key, so a commit that meets holders locks its writes and its counters
in one ordered call. A request names the transaction's whole reservation, not the increase, which makes a repeat harmless.

`add` travels as a write, and is prewritten beside the order row. A plain checkout with a counter therefore has the same round trips as
one without. A delta cannot be a vote: a floor logged at the grant would hold up the fold, and every reader, for a whole payment. So a
checkout that locks its order's key loses its one-round commit to a counter on another shard.

## Decisions that the rules left open

- **A negative add.** Unconditional, it could remove the cover of a reservation, and tickets would be sold that are not there. It is now
  refused in that case alone.
- **An acknowledged credit.** The counter's shard may hear of a commit 100 ms after its client. A `take` right after a restock would then
  be refused. Pending credits must not count, so a request that only they could cover waits for them as a read would.
- **A coordinator that stops after its prewrite** holds the fold up for its lease, which may be ten minutes. With 16,000 deltas waiting, the
  shard asks the primaries of the lowest floors to commit later, as a reader does. At 100,000 it refuses. Folding that many is
  one step, and took the leader 45 ms of CPU in a unit test. I left it whole, since a partial fold would give readers and locks a new reason to wait.
- **A late copy of a prewrite** is staged again after the commit. No record of applied deltas is needed: its floor is above the verdict.

## What I got wrong

`chaos` found 26 wrong sums in one of its first runs with counters, and none in the next three. That run's history was not kept, so the cause
is inferred: a `take` that was dropped while its answer was on the way from the coordinator's task stayed in the transaction, and the commit
subtracted it. A test reproduces that. The simulator could not, since it hears an answer in the same step in which it is given. Lock calls
and Python's blocking calls had the same gap.

I charged a deadlock probe for each blocker as well as each key. That halved the budget for ordinary locks.

## Checks

4,500 seeds of the `counting` shape judged 170,000 committed deltas and 129,000 reservations, with no failure. Each of twelve planted bugs
is caught by a story. Eight are also caught within the first 20 seeds. The seeds do not draw overflows, and do not judge a refusal or a
wait that was needless, so the other four rest on their stories.
