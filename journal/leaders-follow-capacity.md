# Leaders follow capacity

It amends [one-ranking.md](one-ranking.md). [The manual](../docs/replication.md#who-leads) has today's rules.

## The problem

On [the small fleet](fleet-7.md) four or five of twelve nodes led nothing, some on good hosts, while the others were full. On 183 nodes, leaders left a node as slow 387 times in a few minutes.
The ranking had only met one slow node among healthy ones. Where every host takes something, and that wanders, it had three faults:

1. A slow leader gave all its groups to any quicker follower, however full that was.
2. A node that had been slow once got groups back only from a leader whose every call waited 10 ms. Under steal the shortest wait stays near zero until the thread is full.
3. For six minutes such a node could not even relieve a slow leader. That rule was meant for a link that may fill again, but it read the same penalty. I found this by reading, and a story shows it.

## The model

`BusyHost` takes a share that wanders over a minute and over 3 s, fitted to [the fleets' samples](steal-time.md), in stalls of up to 50 ms. The scene `fleet` has 12 nodes and 24 shards on such hosts.
At 72,000 a second its checkout took 122 / 578 ms, which is like the real fleet at 40,000. It has no tunnel and no second thread, and its 40 s are too short for the third fault.

The median over two nights of a node's waits, in ms:

| It leads | Loses | Mean wait | Shortest wait |
|---|---|---|---|
| 2 | 0-9% | 0.3 | 0 |
| 2 | 20-29% | 4.0 | 0 |
| 3 | 10-19% | 3.9 | 0 |
| 4 | 0-9% | 4.2 | 0.1 |
| 1 | 50-59% | 8.6 | 0 |
| 5 | 0-9% | 32 | 11 |

So the mean wait warns in time, and it follows the work over the time that is left. A thread's busy share would say the same here, but not on real nodes, where spare time becomes more rounds.

## What each step gained

Seeds 1 to 6 of `fleet`, from second 5 on. Times are the geometric means of the checkout's p50 / p99 in ms. *Idle* counts the seconds in which a node led nothing although its host had taken under 40% for 3 s.

| Build | 72,000: times | Idle | 90,000: times | Refused, of 157,000 | Idle |
|---|---|---|---|---|---|
| No leader ever moves | 126 / 1,314, and 4,082 refused | | | | |
| Before | 120 / 563 | 103 | 246 / 1,442 | 3,259 | 51 |
| Fullness and the mean wait | 110 / 472 | | 231 / 1,147 | 1,159 | |
| And any of several like shards may leave | | | 228 / 1,257 | 2,708 | |
| And the four below | 108 / 431 | | 232 / 1,081 | 511 | |
| **And a node's memory counts as loss, and a queue that drains moves nothing** | 113 / 472 | 40 | 219 / 1,170 | 2,369 | 8 |

The p99 fell by about a sixth. **The refusals are within the noise:** seed 1 is simply over its capacity, and five settings that should hardly differ refused from 1,428 to 2,861. Changes of leader rose from about 10 to 16 in a night.
With a zone lost at 54,000 a second, 110 / 697 became 104 / 624, and 3 refusals became 103, all in one seed. None of this has run on a fleet yet.

A trace of every decision showed the four:

| Seen | Now |
|---|---|
| Two leaders gave to one node within a second, since their census was that old | A follower tells what it leads, and that its wait does not show its last change yet |
| A node shed a second shard for the backlog of the first, which then overran the next node | It waits as long again as the queue is |
| A quick leader found no follower fit, since all were far slower than it. Their probation began only once it was overrun | They are measured against its outlook |
| A resting node was passed over as an heir for one that was full | Under load fullness comes first |

## What lost

`patches/ranking-knobs.patch` has these. They ran at 36,000 a second, where the ranking before gave 41 / 191 and 9 changes.

| Option | Times | Changes |
|---|---|---|
| Judge a follower by its loss, and not by its longest stall | 41 / 186 | 18 |
| That, with a margin of half and 8 ms | 41 / 181 | 26 |
| The first, and the meta group's better follower is replaced if it is slow | 40 / 187 | 18 |
| The first, and both meta followers witness each timestamp | 37 / 185 | 17 |

I expected a lightly loaded cluster to gain most from eager moves. It gains next to nothing: 30 nodes had 46 / 200 before, and 46 / 197 with the first step.
The usual host's stalls set that p99, and a commit also needs the second best of three hosts. No choice of leader helps there.

## A processor that is merely slower

Seeds 3 and 15 of `straggling` now pass. Of the first 40, seeds 6, 21 and 23 fail, each with a slower processor beside a lost zone. Waiting out the queue between two shards had made 23 worse, so a queue's growth now says how many must go at once.
A queue that grows by a fifth of the time counts after half a second.

| The slowest checkout, ms | Seed 6 | 21 | 23 |
|---|---|---|---|
| Before that | 1,630 | | 3,821 |
| With it | 1,630 | 1,784 | 3,365 |
| And a queue of 0.3 s may fill a follower that has just changed | 1,630 | 1,784 | 2,129 |

At 90,000 a second both together took 293 / 1,670 to 268 / 1,424. Those builds also tolerate a longer queue before they refuse, so they do not compare with the table above.
What remains is the half second that it takes to see a queue, on top of an election's backlog. The limit is 1,500 ms.

## From the fleet of 183 nodes

| Seen | Now |
|---|---|
| The meta group went back to a returned zone to even the counts, and 12,500 buyers were refused | It never moves for that. Shards make way |
| Its nodes led up to three shards, which slow leaders had given them | With over 64 nodes they count as very full |
| Of 33 replacements of a last follower, two went to the meta group's nodes, and four to nodes that lost another replica as slow | Only to a node no slower than the median |

I did not test the last. Those moves began five seconds into the cut, after the first refusals.

## A quiet shard waits

A shard with under two calls a second sits out 8 s of steal, unless a replica is away. That is the old rule for short spells, kept where a quick exit gains nothing.

## Elections in the `sick` seeds

| Seeds 0 to 1,499 | Elections | For a slow node, a queue or room | To even the counts |
|---|---|---|---|
| 0.4.1, on its own simulator | 18,129 | 922 and more | 2,497 |
| Before | 18,550 | 1,117 | 2,604 |
| Now | 18,386 | 1,176 | 2,227 |

The ranking's own changes are no longer more than 0.4.1's. The total is still 1.4% higher, and unrelated changes move it by about that much.

## Seeds

At 7e761992 about 3,000 new seeds of `sick` and about 2,700 of `stormy` ran, from 3,100,000 on. The counts are estimates from processor time. Three failed, and so did two of the first 1,500 of `sick`.

| Seed | Broke | Cause |
|---|---|---|
| `sick` 3102438 | A shard had no leader in time | It was handed back to even the counts, to a node whose link had begun to fill 0.6 s before. That leader was replaced after 1.2 s. A node takes a second to notice its link. Not fixed |
| `sick` 3102973 | Calls waited 2.2 to 2.7 s | One node's link was congested, beside moves and damaged rows. Not traced |
| `stormy` 3100944 | A holder that "kept reaching" its shard lost its lease | It had heard no node for 2.4 s, with a lease of 2 s, while the shard had no leader. The expiry was logged 3 s later. The check probably looks back too little. Not confirmed |
| `sick` 1487 | Reads got no answer | The only sound copy of their rows was behind a link of 4,000 bytes a second, and they were mended as soon as that ended. The check excuses this only for a node that is down |
| `sick` 1112 | The audit met a damaged row | Both replicas that had applied entry 86 were damaged there, and the third was at entry 50. The simulated operator did not give the row up. Why not is not traced |

`sick` 700565 passes at that commit. Its earlier failure stays untraced.

## Open

- It did not shrink the code. Without tests, the files that choose leaders have about 1,630 lines, and 0.4.1's had 1,130.
- Fullness counts groups, and not their calls. The wait corrects that only afterwards.
- A machine that is full of packets shows only as far as its reactor waits.
- A replica of the meta group may be moved to a machine with fewer cores.
