# Reverse scans

## The problem

A ticketing back end that was built on the store needed "my orders, newest first, limit 20". It had to read all of a buyer's orders, or
spell its keys with inverted numbers.

## Options

| Option | Cost |
|---|---|
| The client scans forward and reverses | Reads the whole range |
| The shard scans forward in windows that move down | Keys have no predecessor, so the windows are guesses, and a sparse range takes many |
| Cursors that go either way | A branch in the merge of runs, which compaction shares |

The table library already iterates backwards, and a run keeps each key's newest version in tables of their own, so a backward cursor never
meets an old version first. That made the last option small.

## What made it one piece of code

A scan's position is an *edge*, just below the key that names it. Going up that is the start of what is left, and going down its end. The
shard's pages, the coordinator's merge, the read set and the client's `rest` all use the same four functions of `Order`.

A forward scan that meets damage reports the key just after the last that it read. There is no key just before another, so a backward scan
reports the start of the hole, and its page ends at the last row that it did read.

A full descending page has read the *end* of its range. The first planted bug remembers the start, and a snapshot then moves past a new order.

## Measured

`order_lists`, a client example, with 390,000 orders on three shards. Medians of 128 scans:

| | Forward | Reverse |
|---|---|---|
| 20 of one buyer's 3,000 orders | 0.36 ms | 0.35 ms |
| 20 of all orders | 0.32 ms | 0.35 ms |
| 20,000 of all orders | 24 ms | 28 ms |
