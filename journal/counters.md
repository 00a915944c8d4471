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

## One row, against PostgreSQL

Commit 5a08749 on one virtual machine of 8 cores, which also ran the clients. Three rounds in turn, of 5 s for `leasehold bench hot-row`
and 4 s for `scripts/hot-counter`. PostgreSQL had two standbys and quorum commit. Each run's sum was checked.

| | Commits a second | p99 ms | Server CPU µs |
|---|---|---|---|
| PostgreSQL, one `UPDATE`, best of 1, 4 and 32 clients | 1,005, 1,094, 930 | | |
| The same behind an advisory lock | 979, 1,063, 1,082 | | |
| By lock, 256 clients | 1,490, 875, 1,148 | 217–281 | 812–1,333 |
| `--counter add`, 1 client | 1,110, 667, 1,127 | 1.2–4.8 | 909–1,451 |
| `--counter add`, 256 clients | 118,785, 96,051, 102,976 | 3.3–4.5 | 21–23 |
| `--counter add`, 2,048 clients | 156,315, 163,544, 159,151 | 18–20 | 14 |
| `--counter take`, 2,048 clients | 79,792, 75,209, 71,351 | 34–42 | 24–26 |

So `add` does at least 140 times PostgreSQL's best, which holds the row until its standby has the commit. With one client the two are level:
all the gain is from sharing log entries. A lone `add` takes no token first, which would double its durable rounds.

## A counter in every checkout

The same commit, `sale-night --secs 15 --accounts 500000`, with each rate on its own machine of 8 cores and one run of each kind, in varying
order. The machines differ, so only a row's three figures compare. Every audit passed.

| Rate | Commits a second: plain, `add`, `take` | Server CPU µs | p99 ms |
|---|---|---|---|
| 6,000 | 5,621, 5,636, 5,621 | 521, 545, 542 | 78, 83, 195 |
| 8,000 | 7,524, 7,555, 7,476 | 435, 437, 440 | 49, 43, 100 |
| 10,000 | 9,341, 9,080, 8,897 | 327, 350, 362 | 86, refused, refused |
| 12,000 | 10,004, 11,267, 9,736 | 294, 286, 310 | refused, 104, refused |
| 14,000 | 13,120, 12,808, 11,570 | 243, 260, 276 | 130, refused, refused |
| 16,000 | 4,550, 3,876, 3,362 | 385, 467, 522 | All refused |
| 18,000 | 8,223, 9,898, 9,403 | 329, 299, 318 | All refused |
| 20,000 | 15,508, 14,417, 13,333 | 206, 226, 236 | All refused |

"Refused" means that over 1% were. `take` is a call of its own after the lock call, so it adds a durable round to the checkout.

## Checks

7,500 seeds of the `counting` shape judged 284,000 committed deltas and 214,000 reservations, with no failure. Three runs of `chaos` of
40 s judged 6,640 sums and 3,861 takes after that fix. Each of twelve planted bugs
is caught by a story. Eight are also caught within the first 20 seeds. The seeds do not draw overflows, and do not judge a refusal or a
wait that was needless, so the other four rest on their stories.
