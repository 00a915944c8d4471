# Giving the shard's leader parts

## The problem

The leader had 23 public fields and 156 methods in 26 files, and any of them could change anything. A request could be parked in eight places, each
with its own bound and its own way to wake. Two of those did not forget a caller whose connection had closed, so a dead buyer's request could
join a line later and hold the row for a lease. Nobody could list what a request might wait for.

## The design

| Part | Owns | May change |
|---|---|---|
| `actions/` | Nothing | Nothing. An action reads a `Snapshot`, adds to `Effects`, and returns an answer or an `Until` |
| `waits/` | The lock queues, the parked requests, the deadlock detector | Itself. `waits/mod.rs` has `Until`, which lists every wait |
| `leader/` | The parts, as private fields | `apply.rs` logs each change, and tells the queues, the leases and the oracle what it means |

Three choices made actions pure.

- **Expiry comes first.** Asking a transaction's status used to roll it back. Now the leader logs any expiry that is due before it runs the action.
- **Side effects follow from changes.** A `Grant` takes a key from its queue, and a `Finish` frees it and wakes readers, whichever action logged it.
- **`Again`.** Three cases must see their own first effect: a waiter that changes its request, a resumer that replaces another, and one that meets its hold on another shard. They are applied, and then run afresh.

The parked requests are one ordered map from an event to its requests. A queue for each kind would have been the eight places again, inside one struct.

A first grant that waits for its timestamp had a table of its own, so that a verdict could find and cancel it. Now it is parked like any other, and checks when it wakes that its transaction still has the rows.

Writing down the invariant of `apply.rs` showed a fault that no seed had found. A waiter that a verdict ended or turned away was answered before the verdict was logged. If the verdict began a new entry,
which takes a megabyte in one round, the answer left with the entry before. Answers now follow the change.

## What it costs

A program drove one leader through its `Machine` interface, with a store that answers from memory. A checkout is six requests, twenty checkouts to a round. The hot row has 64 waiters.
The times are the leader's own, without applying the log. They are the best tenth of the rounds, taken in turns on a busy machine, so only figures in one column compare. The baseline moved by 9% between columns.

| Build | Checkout, µs: first series | Second | Third | Hot row, µs: third | Allocations: checkout | Hot row |
|---|---|---|---|---|---|---|
| Before (83038ab) | 5.73 | 5.25 | 5.72 | 2.87 | 9.0 | 5.2 |
| The rebuild alone (427928a) | 5.84 | | | | 9.3 | 7.2 |
| With one question to a primary, and slices | 6.19 | | 6.02 | 3.20 | 9.3 | 7.2 |
| And changes logged by reference | 6.04 | 6.01 | | | 9.3 | 5.2 |
| And entries that begin at the last one's size (a418661, kept) | | 5.64 | 6.21 | 2.92 | 8.7 | 5.2 |
| By reference, with a hash table for the overlay (50fc210) | | 4.88 | 5.26 | 2.80 | 8.4 | 5.2 |

I expected a saving from looking each key up once, and got none: the copies of large enums between an action and the leader took it back. Boxing each request to make those copies small was worse, at six more allocations.
The rebuild alone costs 2%. With what came after it, the leader's logic is 7 to 9% dearer on a checkout, which is 0.5 µs of a transaction's 200 or more.

The one large item is the overlay's B-tree, at a sixth. A hash table removes that, but each slice of a scan must then go through the whole overlay. By my estimate the sale night's seat maps would give a third of the gain back,
and the step would be long just when the store has fallen behind. It was removed.

## Size

Without tests the folder had 6,595 lines at 8952d13, 7,079 just before the rebuild and 7,253 just after. Resumers, the order of commits, slices and the pace of lines all arrived meanwhile. The rebuild removed
five ways to park and their bounds, but each action now names its inputs, and that takes more lines than `self` did. The aim of a smaller folder was missed.

## A second pass

The aim was again to get under the 7,449 lines of 8952d13, from 8,797, by removing what was there twice. **It was missed again.** `duplicates` finds no four lines of logic that the folder repeats, outside its tests.

| Was | Is |
|---|---|
| The overlay numbered its writes, and the outbox kept a queue and a search to turn such a number into an entry's | A write knows its entry. The outbox has two counters |
| A holder had `yields_to` and a `FlushHint` of four states, each with its own caller | One `Notices` |
| Two fields of `Effects` said that a transaction had been given something | One |
| A tick looked for carried values, shard by shard | The commit sets a timer in the questions' heap |
| A guest's state was two tuples, and two functions put its question off | Named fields, and one function |
| The outbox's immediate outputs, a counter's sums, a charge's budget and four more fields were public | Private to their type or their folder. `State`, `TxnState` and the log's records are still plain data |
| `waits/mod.rs` listed what a request waits for in place of being served | It also lists what comes before and after |
| The tests spelled out a lock, a prewrite or a commit 17 times | Three builders, and 130 lines fewer |

Outside the tests that removed about as many lines as the names and accessors added. What is left to remove is features, each of which was added for a measured reason:

| Could go | Lines, by estimate | At the price of |
|---|---|---|
| Slices, leaving only pages | 130 | Up to 64 times as many calls for the feed's writes ([slices.md](slices.md)) |
| Votes, with carried values, demotions and deliveries | 300 | A prewrite round in every checkout ([votes.md](votes.md)) |
| A first grant ahead of its timestamp | 60 | A round trip to the oracle before each first lock is logged |
| The pace of lines | 70 | A hot row that stays collapsed after a burst |

At the release the folder has 9,066 lines, 1,032 of them tests: withdrawn requests and the steps for heartbeats and expiries came after this pass.
Together those four would not reach the aim. The leader's cost was not measured again, so the 7 to 9% above stands.
