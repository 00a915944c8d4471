# Mending ranges from peers

**Problem.** The only unit of repair was a whole store. One bad bit recopied it, and when every replica was damaged somewhere, none could. Five mechanisms had grown around that:
closing and reopening a store, turns at leading, voters with no store, copies of damaged files, and shortened pages of the feed. Five tests that were expected to fail showed what was left:
[a lost row](bugs/newcomer-wiped-in-a-move.md), [a row in an old store](bugs/sound-row-in-an-old-store.md), [a minute's wait](bugs/turns-of-damaged-replicas.md),
[copied damage](bugs/move-past-an-absent-sound-replica.md) and [a feed that stood still](bugs/feed-over-spread-damage.md).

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
The first audit scans between the lost ranges. A second one afterwards scans everything, and must find the sound rows as the first left them. Every consumer must then catch up or be told `too_old`.

Real processes found two more. A scan returned rows twice, because the store could not yet say where its hole began, and the page resumed before rows that it had already shown.
And giving up a shard with hundreds of lost ranges took 14 to 21 s. Reports carried a hash of the peer's holes, so each erased range made every replica ask for all the others again. They now carry a number that changes only when a hole has been mended.

## New transactions in a lost range of verdicts

Opening a transaction asks whether it has a verdict already, since the request may be a repeat. In a lost range the store could not say, so a client whose id lay there was refused until the range was given up.
But every such request already bounds its verdict from below, for the sake of collected verdicts: by its start timestamp, or by its lease-clock value. What was missing was a bound on the lost ones.

| Option | Why not |
|---|---|
| The shard notes its timestamp when it learns of a hole | More damage inside a hole changes nothing that the shard sees. |
| Each hole carries a bound through manifests, snapshots and mends | Three formats, for something that is known already. |
| Skip the tables whose last timestamp, which the manifest has, is below the request's | Chosen. A hole that came with a snapshot has no tables, but all that it lost is older than the leader's election. |

For about a second a new leader cannot turn a lease-clock value into a timestamp that is high enough. It holds such a request for 200 ms and calls it stale, and the coordinator opens a new identity.

Another shard's question had no such bound, so [a dead client's lock there stayed](bugs/lock-in-a-lost-range-of-verdicts.md).

## Thousands of small holes

With a quarter of every file zeroed on all three replicas, a shard had up to 40,000 holes, many of one row, and mended about 40 a second. Each damaged value of a peer's is a hole in what it sends.
The store joined those to 64, the replica then fetched each gap between them by itself, and every fetch costs a flush and a manifest.

The trials used one shard of 176 MB a replica, an unoptimised build and a busy machine, once each. "Quarter" is the damage above, with the sale night started beside it. "Tenth" zeroes every tenth sector, at random.

| Design | Quarter | Tenth |
|---|---|---|
| One range for each fetch | Three of seven earlier runs, on other data, had not settled after 70 s | 11,800 holes after 100 s |
| Many ranges for each fetch. Holes are narrowed exactly, until there are 256 | 39,000 holes after 100 s | 2,500 holes after 100 s |
| Many ranges for each fetch. A hole stays whole, and remembers what has been covered | `scrub` ended after 39 s, with 126 lost ranges | 11 s, with 3 to 121 |

I expected the second to work, since the next peer closes most of the small holes at once, and in the simulator it did. But one fetch made 15,000, and the real store seeks in every run for each: 73% of the profile.
The third keeps the exact picture in memory, where it is cheap, and divides a hole only while there are fewer than 128 or a stretch has over a megabyte. A restart, or more damage there, forgets the picture, and the peers are asked again.
`abandon-range` then took 5 and 8 s, in one call. The price is that a wide lost range does not name its lost rows, and that its sound rows pass through the log when it is given up.

## Cost to the checkout

No message, log entry or allocation. Each round of a replica tests a few flags, each applied entry asks whether it erased a range, and each tick asks the store for its list of holes, which is empty.

## Waits that never ended

Seven seeds, none with a wrong answer. Each is a script now.

| What happened | Cause | Change |
|---|---|---|
| A read waited 2 s. I blamed the peer that was cut off | The asker had rebooted. Its fetches were numbered by its clock, so the other peer took them for late copies. | They name the asker's start. A fetch also turns to a better peer after 0.4 s of silence. |
| An old replica never got its snapshot | It waited for the log of a member that had left while it was down. | The leader names the lenders. |
| A range was never called lost | A replica had left the group, but its move could not end. It got no more entries, and did not count as old. | It does now. |
| A read waited for as long as the leader lost large packets | Only the pieces were large, and the link table watches work. | A stalled fetch that a call needs sends each peer 9 kB of work. |
| A lost range was at times not called lost | Each trim of the log made an old replica forget who had refused it. | Refusals last for the term. |
| A repair discarded the only sound store | It had never been flushed, and so named no entry. | An empty store names entry zero. |
| A shard had no leader | It kept both followers' old stores, and so had no majority to give the range up with. | Below |

For the last, setting the old store aside and taking the snapshot would always serve. But nothing can open such a store, and a peer's log could no longer make it current, so rows that might have come back would not.
The leader instead reads what each old store has, and lets one go if a newer one reads whole wherever that has rows. Otherwise it waits, as a shard with two doubtful disks does, and `abandon-range` works without a majority.
