# Mending ranges from peers

**Problem.** The only unit of repair was a whole store. One bad bit recopied it, and when every replica was damaged somewhere, none could. Five mechanisms had grown around that:
closing and reopening a store, turns at leading, voters with no store, copies of damaged files, and shortened pages of the feed. Five tests that were expected to fail showed what was left:
[a lost row](newcomer-wiped-in-a-move.md), [a row in an old store](sound-row-in-an-old-store.md), [a minute's wait](turns-of-damaged-replicas.md),
[copied damage](move-past-an-absent-sound-replica.md) and [a feed that stood still](feed-over-spread-damage.md).

**Chosen.** A replica fetches a range of rows from any peer, outside the log. [How it works](../docs/damage.md) is in the manual. The options below were reasoned, not built, unless they have numbers.

## How to fetch

| Option | Why not |
|---|---|
| Repair blocks, as stores with identical files can | Our replicas flush and compact at different times, so no two have the same file. |
| Mend through the log, so that all cut at one entry | The leader's store would have to stop at that entry until the rows arrive, or the rows would pass through every log. A follower's hole would need a leader. |
| One message for each mend | One key's versions can exceed a frame, and each mend costs a flush. |
| Piece by piece, asked for by the receiver | Chosen. There is no window to get wrong. It costs a round trip for each 128 KiB, which is slow between regions. |

## Giving up

Turning each replica's own hole into "absent" is simplest, but replicas can read different rows inside a hole, so they would differ for good. Erasing the whole range
agrees, but drops rows that were sold after the damage. So the entry erases the range and carries the rows that still read.

A list of erased ranges in the shard's state would have let other snapshots live on. Every read would have had to look at it. Dropping the shard's history, as a repair does, adds nothing to a read.

## Moves

The first idea was to hold a move only while a hole is known. That misses the case that lost a row: nobody had read it on the two replicas that stay, so they knew of no hole.
So those two scrub during the copy, and one clean result lets the old replica go. A move now reads the shard twice more, locally. Waiting for both would let one hung disk block every move.

## Old stores

The design said that a row in a store that cannot catch up is beyond help. But the change log names every key that was written within the history window, so such a store can often be shown to be right.
Where it cannot, deleting the store would end the wait and destroy the only copy, and serving it could sell a seat twice. It is kept until an operator decides, and the shard has two copies meanwhile.

## What the seeds found

The simulated store really drops what is damaged, so a wrong mend shows as a wrong answer. Ranges rot on up to three replicas at once, beside the other faults.

| Run | Failed | Cause | Change |
|---|---|---|---|
| 1,500 seeds | 5 | The leader had a hole in its verdicts, and the sound replica was down. The leader trimmed its log meanwhile, so that replica came back too old. | A replica keeps its log while a peer may fill a hole. Old stores also give their verdicts and change records. |
| 2,000 seeds | 1 | Calls failed as `damaged` with every replica up. A peer counted as too old if it had *applied* less than our log's start, and followers hear of a commit late. | It goes by the peer's log. |
| The same | 2 | The only sound copy of some verdicts was on a replica that was already down or behind when the damage struck. | None. That is beyond the promise, so damage now strikes only while the good replicas are up and within each other's logs. |
| 4,800 seeds | 1 | The log was trimmed all the same. I blamed the first tick after a restart, but a test of that passed without the fix. The seed kept no log at all, and the limit was a multiple of that. With a limit of its own, the restart mattered too. | At least 64 MiB are kept, from the first tick on. |

One more case was excused at first, and is now closed by [borrowing a peer's log](borrowed-log.md).

A few seeds in a thousand still leave a range's only sound copy beyond every log. At first those runs were excused from recovery and service altogether, which could hide any hang in them.
Now they audit the other rows, and are judged. Then an operator gives the lost ranges up, and the replicas must be whole and agree. Giving up comes last, since it erases rows and ends the history.

Real processes found two more. A scan returned rows twice, because the store could not yet say where its hole began, and the page resumed before rows that it had already shown.
And giving up a shard with hundreds of lost ranges took 14 to 21 s. Reports carried a hash of the peer's holes, so each erased range made every replica ask for all the others again. They now carry a number that changes only when a hole has been mended.

A peer that is damaged in scattered values leaves many small holes in a wide one, and a busy node mended about 50 of those a second. The next peer is now asked for all of them as one range.
In the simulator 100 rows, of which each peer lacks every other one, took 358 ms and now take 112.

## Open: new transactions in a lost range of verdicts

Opening a transaction asks whether it has a verdict already, since the request may be a repeat. In a lost range the store cannot say, so a client whose id is there is refused until the range is given up.
A transaction that began after the damage can have no lost verdict. But the store does not know the newest timestamp that a hole has lost, and more damage inside a hole changes nothing that the shard sees.
A guess could commit a repeated request twice. The sound fix is for each hole to carry that bound, through snapshots and mends, and for the shard to treat it as it does collected verdicts.

## Open: thousands of small holes

A quarter of each of a shard's files was zeroed on all three replicas, under the sale night at 400 a second, with an unoptimised build on a busy machine. Of seven runs, four settled in 20 to 63 s.
The other three had not after 70 s or more. The two that were looked at had 2,000 and 24,000 holes, many of one row, and mended at most about 40 a second. Once settled, `abandon-range` took 2.4 and 3.0 s.

Fetching more than 32 holes as one range did not help: three of four runs still had 40,000 holes after 50 s. It was dropped. Why the holes split so finely is not known.

## Cost to the checkout

No message, log entry or allocation. Each round of a replica tests a few flags, each applied entry asks whether it erased a range, and each tick asks the store for its list of holes, which is empty.

## Open: three seeds

They fail once the finale gives lost ranges up, where it used to excuse the run, or failed before that too. None gives a wrong answer, and none has been traced to its cause.
Their tests replay the seeds, so another change can make one pass without a fix. They should become scripts.

| Seed | What happens |
|---|---|
| `stormy` 1151 | Two old stores leave the shard without a leader, so its range cannot even be given up. |
| 1304 | Two replicas have lost some verdicts. The third is damaged elsewhere and behind the leader's log, and never gets its snapshot. |
| 841 | A read waits 2.06 s. The leader finds the hole while one peer is cut off, and mends it from the other only after 2.8 s. |
