# A consumer that keeps up

## The problem

At 300,000 transactions a second, four parts of the feed fell 460 s behind in ten minutes, on a quarter of their cores. [The fleet's journal](fleet-5.md) blamed each batch's wait for its slowest shard.

A shard's share is about 2,400 commits and 2.6 MB a second, which takes 5% of a core to read. So nothing physical was in the way.

`scripts/consumers --parts 4` repeats it with the same load on each shard: six nodes, four shards, 20,000 a second. Each node stands still for 30% of the time, in pauses of up to 0.1 s. Without the pauses the consumers
were 0.2 s behind at most. With them they nearly stopped. I logged every reply at the client.

## What it was

The order was the least of it. One slow shard gave less than it committed, so no amount of reading ahead would have helped.

| Limit | Seen as | Now |
|---|---|---|
| A page got one slice of 0.2 ms in each round, however long the round. That is 11 commits | Calls took 2 to 3 s at a full leader | Each byte that a leader logs earns the feed more, about three times what reading it costs |
| The feed's calls shared a line with seat maps | Inferred from the code | They have a line of their own |
| A finished page was thrown away if the link had no room. Its repeat then held the room while it was made again | `NoRoom` after 1.2 s of work, and 0.8 s more to reserve | It waits at the leader, up to 32 MiB for each reactor |
| A leader that stalls looks like a full link, so the room shrank to one page of 64 KiB | 61 KB in each round trip of 0.4 s | The room is at least what the log of small calls sends in 0.1 s |
| A consumer had at most 64 MiB on its way, which with 360 shards was one batch, and one page from each primary | In the model below | Up to eight times that, if it spans under 2 s. A primary is asked on without waiting for the others, and the next list overlaps the values |

## Measurements

Other work kept the machine's load average between 40 and 150, and the nodes got 1.1 to 3.2 cores in all where they use 4.1. So single runs compare poorly, and most clusters refused far more than the fleet's 4%. Every run with pauses is listed.

| Build, each with those above it | Shards, rate | Seconds behind: the most, and at the end | Refused, thousands |
|---|---|---|---|
| Before | 4, 20,000 | 16.8, 16.8 in 20 s; 9.0, 9.0 in 14 s | 70; 0 |
| Earned slices, and pages that wait | | 8.6, 7.3 | 100 |
| The consumer reaches further | | 5.7, 1.2; 12.7, 8.2 | 199; 355 |
| A line of their own | | 11.1, 11.1 | 154 |
| The least room, at half its present size | | 8.6, 6.3; 3.5, 1.0 | 158; 248 |
| Before | 12, 15,000, for 15 s | 1.6, 1.2; 8.1, 8.1 | 0; 30 |
| The least room, at half its present size | | 3.9, 2.1; 9.8, 9.8; 7.5, 6.7 | 18; 58; 126 |
| Before | 4, 12,000, for 15 s | 10.3, 10.3; 14.1, 14.1; 1.1, 0.6 | 45; 55; 0 |
| All, with the first option below | | 14.5, 14.5; 13.1, 13.1; 0.8, 0.7 | 146; 130; 0 |

**So these runs do not show the goal of 5 s,** and the last two shapes show no gain. The new builds also refused more. They lacked link-time optimization, and one such run refused 118,000
with no consumer at all, so I cannot say how much of that is the feed's larger share. What each change does is shown by counts instead:

| Test | Before | After |
|---|---|---|
| Rounds for a page of 400 commits, while each round logs 200 | Over 15 | 2 at most |
| The page after a leader has stalled for 6 s, beside 6 MB/s of log | 64 KiB | 590 KB |
| Model shards at the peak's rate, each of which stands still for 1 s in 40: 60 of them, and 360 | 5.03 and 26.8 s behind, in 30 s | At most 4.5 s behind, at the start. Then 0 to 2.1 s, and 2 to 3.3 s |

## What stands in the way

In the runs that fell behind, a call took 0.2 to 0.9 s: it waits in the reactor's line, for its entry, for its slices, and for a majority. A consumer that is nearly current makes one list and then two to four pages
of a shard in a row. So it is about two such cycles behind, which is 5 to 8 s there.

| Option | Verdict |
|---|---|
| List ahead after any slow round, and not only after a large one | Tried: 5.02 s in the model with 360 shards, against 4.48. One quick round ends the overlap. A timer in the driver would not have that fault |
| Ask for a shard's pages side by side | Not built. It needs smaller batches wherever pages are cut |
| Followers answer | Not built. It looks safe with no ReadIndex: a record that is whole never changes, nor does a version at its commit's timestamp, and a list may end below the highest applied verdict. It needs a new request and a route to a follower, and with two shards a node every follower's machine leads too |
| Streams from the nodes | Not built. They would save the round trips, and none of the four limits at the leader |

The costs: consumers that are far behind may now take about a third of a full reactor, and large answers may add 0.1 s to the queue of a link that the log has filled.
