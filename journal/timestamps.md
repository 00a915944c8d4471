# One timestamp for each transaction, off the critical path

This is the design as of 46b102b. [oracle-safety.md](oracle-safety.md) replaced its floor from the future, and its 4,096 steps.

## The problem

Plain Percolator asks the oracle twice for each transaction, and both times the transaction waits. At 150,000 transactions
a second that is 300,000 requests to one process, from 400 coordinators that each have nothing to batch. A 4-core test
machine echoes about 120,000 small messages a second. So the plain form was ruled out on paper and never built.

## The commit timestamp: none

A commit lands one step above its start timestamp and the marks of the shards it writes. The oracle issues whole ticks of
4,096 steps, so the next timestamp sees the commit. A hot row with no new arrivals could climb through all the steps. It
then waits for a stamp, by the same path as a new leader does.

The oracle's ticks follow monotonic time from a logged bound, and not the wall clock. A wall clock that jumped ahead would
have dragged the history horizon with it.

## The start timestamp

| Option | Oracle load | On the path of a checkout | Outcome |
|---|---|---|---|
| The coordinator asks at `begin` | One request for each transaction | One or two round trips | Not built: the load |
| The coordinator asks while it locks | The same | Nothing | Wrong: see below |
| The primary asks, and then grants | One request for each node and round trip | One round trip | The baseline, `54c571b` |
| The primary grants while it asks, under a logged ceiling | The same | Nothing, unless the oracle is slower than a durable round | Chosen |

The second option looks free and is wrong. The timestamp can be issued arbitrarily late: after the lease has run out and a
successor has committed on the row. The application would then be shown the old value at a timestamp that should show the
new one. It never commits, but it has seen a state that never was.

The fourth has the same hole, moved to a deposed leader, and closes it without a clock. The record logs a ceiling a quarter
of a second ahead of the oracle, and a timestamp above the ceiling takes the slow way. A successor that expires the
transaction uses the ceiling as the floor for later commits. The worry was that a floor in the future would make those
commits invisible. It does not, because a ceiling is the last step of its tick, and the existing rule for an exhausted tick
makes the shard wait for the oracle. The change needed no new message.

## When a waiter's row has changed

A buyer who waits for a row gets a version newer than her start timestamp. Instead of asking the oracle again, her start
timestamp moves up to that version. From the primary's shard that costs nothing. From another shard it costs one confirming
round at the primary, which is why the coordinator prefers a contended row's shard as the primary.

The part that was missed at first, on paper: after she rolls back, somebody with an old start timestamp could commit *below*
the timestamp she read at. So every verdict, rollbacks too, carries a floor and raises the mark wherever it clears a lock.
