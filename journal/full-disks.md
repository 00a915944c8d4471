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

Collection waited for a sixth of a store to be garbage, so deleting a tenth of the rows would have freed nothing. On a low disk it goes for a forty-eighth. The WAL then drops its 32 idle segments and the log kept for absent peers (later [only under 2 GiB](fleet-5.md#what-it-found)),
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

## Getting the room back

The test on real processes failed once in CI: after half the rows had been deleted, writes stayed refused. I expected a compaction that did not fit. It failed in none of 60 runs of a debug build, and in 1 of 40 of a release build.
There the rows had all been collected. Each 160 MiB disk had 32 MiB of rows and 56 or 64 MiB of WAL, so under 72 MiB were free, which is what it took to leave the level. Nothing was written, so the WAL never moved on.
On disks of 400 MB, one node had stayed full for other reasons in four runs of four. So I went through everything that holds bytes.

| Cause | Options | Built |
|---|---|---|
| A disk between one reserve and one and a half stayed full for good | No hysteresis, which flaps with each flush. Counting transient bytes as free, which needs a guess at what the WAL will give back | Hysteresis by time: a level ends once the disk has been clear of it for 3 s |
| The WAL kept up to three stale segments, and a quiet group could hold 16 more | Smaller segments on small disks, which only shrinks the problem | On a low disk the number follows the reserve, down to one. Quiet entries are copied forward, and an empty record frees what has been trimmed |
| After that the WAL still had up to 89 MiB on the 400 MB disks | | A low disk takes any checkpoint that is smaller than the writes since the last, also after a restart. Its leaders keep no log for a full follower that needs a snapshot |
| A value file of 46 MB had to be copied into 26 MB | Punching holes, which frees nothing for small rows and breaks files that a split shares | Files are sized by the reserve |
| Compactions began without room, or counted on the same room | Taking turns, which held a node's merges up behind one long collection | Each claims its worst case first. If a whole part needs too much, some runs are merged first |
| A snapshot that waited for a full follower held all the leader's files | A refusal, after which the leader would begin again twice a second | None is sent to a full follower, and on a low disk no collection begins while emptied files are held |
| A follower never saw the deletions, and a snapshot did not fit beside its store | Sending it only the deletions, which is a second log. Keeping the log for it, which fills the leader | It deletes its store |

I had rejected the last, since it deletes data unasked and for ever. It now needs a leader whose store is smaller than what it replaces, so a disk that is simply too small keeps its copy.
The old store may have the only sound copy of a row, so the leader scrubs first.

The budget, with a reserve R:

1. Flushes and new segments leave R/4 free, and whatever compactions have claimed. Compactions give their claims back.
2. A *piece* is (R/4 - 4 MiB)/10. A table has one, and a value file at most five and a row.
3. Merging two runs needs five tables, and emptying one file beside a single run needs three and the file. Both fit in R/4, and each leaves fewer runs or less garbage.
4. So collection goes on until under a forty-eighth of a part is garbage, beside files with under a thirty-second. That is about a twentieth together.
5. The level then follows the free bytes alone.

A piece is 0.8 MiB on a disk of up to 1 GB. From 26 GB on, tables have their usual size.

Afterwards the two tests passed 200 runs of 200 in a debug build, eight at a time, on 2, 4 and 32 busy cores. A full disk of 400 MB has 41 MiB of WAL, and takes 264 MiB of rows where it took 225.

In 200 more, one put was refused although only one disk was full. The others had room for all that was written, so by elimination a follower had stalled for 0.3 s and counted as down. Refusals now wait for 1.8 s of silence.
The price is that a full follower takes that much more log when its peer really has died.

## The files that stayed

A follower said that it deleted its store, and stayed full. I took the cause to be a WAL that had no room for the record. In fact the deletion went the way of a store that a repair has made doubtful, which is
kept until another has taken its place. So it never freed anything. The simulated test had cleared the disk by hand before it looked.

Deleting at once would leave the same trap after a crash between the record and the deletion, and for a damaged store on a full disk. So a follower with no store reports any files that it has kept, and they go at its
leader's word, after the same scrub. On real disks of 300 MB with 1 or 8 MB free, the node had room 16 s after its restart.

With a small `--memory-mib` it still stayed full. The replay had begun a flush, which waited for room, and the deletion waited for that flush. A store that is closed now stops waiting.

## Left

- Below a third of the reserve, [deletions are refused too](bugs/deletion-refused-on-a-full-disk.md). Only expiring history or an operator then makes room.
- Files from a release that did not size them are collected only once there is room for one.
- A checkout whose seats are on a shard with room, and whose order is on one that was full already, is [refused only at its commit](bugs/checkout-refused-after-payment.md).

A follower's store from before a split [came later](bugs/full-follower-missed-a-split.md).
