# Full disks

When history filled the disks, each node exited at its next write, was started again, and exited again. Nothing could be read or deleted. Waiting did not help either, since the safe point
comes through the log, so the history never expired.

## Who is refused

| Option | Verdict |
|---|---|
| Every new lock, as under overload | A buyer hears before she pays. But a deletion needs locks too: a queue's consumer takes them, and so does a gateway for a blind write. |
| Only commits that put | Deletions work. Every buyer pays and is then refused. |
| An option that marks a transaction as only deleting | Nobody would have set it before the night on which they need it. |
| Commits that put, and locks that can lead only to a put | Built. A seat is locked as absent, so the checkout fails at its first call. |

A transaction that had begun must still commit, and its order row may land on a shard that has never heard of it. So "had begun" is judged by its start timestamp, which every request has.
A resumer has a new one, and is let through for its hold. That is why a `detach` is refused: it would turn any new transaction into one that must be let through.

A lock on another shard is usually a vote, whose value arrives after the verdict, when it can no longer be refused. A full shard grants no votes.

## Whose disk counts

Locks go by the follower with the least memory. For disks that would let one small or littered disk stop every shard on it. So a shard has the room of its best majority, and the odd node runs on into its reserve.
It must then stop taking entries, but only if the others can do without it, which only the leader knows. My first design had it stop by itself and be told when it was needed. A new leader's first entry would then have waited
for that word, so it is the other way round.

Such a follower would never recover: it has stopped reading the log that tells it which history may go. Three equal disks make that likely, since compaction's timing differs by more than the reserve.

| Option | Verdict |
|---|---|
| It deletes a store, and gets a snapshot | It deletes data unasked, and does so for ever if the disk is simply too small. |
| Its leader tells it the committed retention | Built. A store may already be ahead of its log in that way, after a snapshot. It serves only once it has applied the whole log, and a repair ends all history. |

One seed in 943 had a shard refuse long after its disks had room: a healed link delivered old reports. A report that may be a second old is now ignored.

The messages go only from and to full disks. A field in every Raft message would have been less code, for a byte in each.

## Not failing to write

A failed sync cannot be retried, so every failed write stays fatal. Background work looks first, with one `statvfs` for each 256 KiB, and waits. Flushes and the WAL stop before compaction does, which needs room to make more.
A compaction that runs out gives up where it is, so that expired tables can still be dropped.

A file that holds the reserve would also guard against other programs. Every node of every test and laptop would then take a gigabyte at its first start. The WAL's spare segments do that job on a small scale.

Collection waited for a sixth of a store to be garbage, so deleting a tenth of the rows would have freed nothing. On a low disk it goes for a forty-eighth. The WAL then drops its 32 idle segments and the log kept for absent peers,
and the stores their emptied value files.

A twentieth of the disk was my first reserve. A laptop with 20 GB free of 500 would have refused its first write. It now follows the data.

Leaving the level at first took an eighth of the reserve more than reaching it, and a follower's word counted for a second. The test on real processes was then refused twice in two runs, just after `status` had said that all was well.
I took the cause to be the next compaction's copy, and did not trace it. It now takes half a reserve, and the word counts for 0.3 s.

## On real disks

Three nodes, each on its own ext4, under checked transactions, live holders and silent ones. No node exited, and no answer was wrong.

| | |
|---|---|
| History fills 500 MB in 9 s, with a window of 30 s | Writes were refused and resumed by turns, as history expired. Reads went on. |
| Another program fills one disk for 25 s | No call was refused or stalled. The node had caught up 1.3 s after it got room. |
| It fills all three | Reads and open holders went on. Writes resumed 0.4 s after they got room. |

## Cost

No message, entry or allocation while disks have room. A request costs one comparison, and each reactor one `statvfs` every 10 ms.

## Left

- **A node can stay full for good.** On disks of 400 MB with three shards, half of the rows were deleted, and one node never got its room back, in four runs of four. In three, the shards' collections copied their victims at the same time,
  ran out of room and gave up half done. They now take turns, after which two runs of two ended healthy, though one had not yet collected the rows. One that does not fit still begins. In the fourth the node had stopped taking entries before the deletions came.
- Compaction needs room for one value file's live part, or a table for each run. On a disk of a few hundred megabytes that can be more than the reserve.
- A follower that needs a snapshot receives it beside its old store. If both do not fit, it tries again and again until it is given room or is moved.
- A checkout whose seats are on a shard with room, and whose order is on a full one, is refused only at its commit.
