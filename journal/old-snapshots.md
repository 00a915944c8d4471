# One idle snapshot kept all history

The safe point was the lowest timestamp that anybody needed. So one shell that said `begin` and went idle kept every version and every
verdict from then on, and nothing showed why. Aborting old transactions is ruled out: nobody takes a live holder's locks.

The test rewrites ten rows of 50 KB for 40 s with a window of 2 s, beside one idle `begin`. A node now keeps 19 of the 162 MiB written.

## What an old transaction needs

| Need | Before | Now |
|---|---|---|
| Reads at its start timestamp | All versions since | The versions that it sees |
| A conflict with any later write, a deletion too | All deletions since | Each row's last deletion, without the value |
| Its own verdict, for the other shards that have its locks | All verdicts since | Those shards name it, and its primary keeps that verdict |
| A repeat of its one-shot commit finds the first | All verdicts since | An old transaction opens a record first |

The deletions are the one thing that still grows, by a key for each deleted row. I considered two ways to drop them. Letting the old transaction write a row
that came and went is harmless to any value, but is not first-committer-wins. Refusing its writes to absent rows would fail every long checkout at its order row.
`status` names the holder instead.

A primary does not hand its stores a list of verdicts to keep. It looks the named ones up, and logs the lowest timestamp among them. Nearly all are of
open transactions and have no verdict yet, so that bound is nearly always the safe point.

## What I missed at first

- **A start timestamp moves.** A lock on a row that changed since takes the transaction to that row's version, which may be far below the safe point and pinned
  by nobody. Such a grant now moves it to the present. So does any that is past the middle of the window, since the coordinator needs time to pin it.
- **A detached transaction has no coordinator** to pin for it, and its record knew only its first start timestamp. `detach` now carries the current one.
- **A transaction that was rolled back while it idled** used to keep its own verdict through its pin. A seed had it commit 8 s later and hear "unknown". It now
  remembers what its heartbeat was told.

## Deleted rows

Deleting 60,000 rows of 2 KB freed nothing. The deletions were small, so they sat in a memtable until the next checkpoint, five minutes later. A store now flushes
once the safe point has passed a write that replaced something: 117 MiB fell to 17 within 13 s, with a window of 10 s.

A table also took each replaced version to be as large as its successor, which is never true of a deletion. It now looks up a sample of them as it is written: the first
16, then every second, every fourth and so on. That is about 60 reads for 20,000 entries.
