# A consumer that keeps up

The first attempt worked on the leaders, and missed. [The second](#the-second-attempt-the-consumer) found the rest in the consumer.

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

## What stood in the way

In the runs that fell behind, a call took 0.2 to 0.9 s: it waits in the reactor's line, for its entry, for its slices, and for a majority. A consumer that is nearly current makes one list and then two to four pages
of a shard in a row. So it is about two such cycles behind, which is 5 to 8 s there.

| Option | Verdict |
|---|---|
| List ahead after any slow round, and not only after a large one | Tried: 5.02 s in the model with 360 shards, against 4.48. One quick round ends the overlap. A timer in the driver would not have that fault |
| Ask for a shard's pages side by side | Not built. It needs smaller batches wherever pages are cut |
| Followers answer | Not built. It looks safe with no ReadIndex: a record that is whole never changes, nor does a version at its commit's timestamp, and a list may end below the highest applied verdict. It needs a new request and a route to a follower, and with two shards a node every follower's machine leads too |
| Streams from the nodes | Not built. They would save the round trips, and none of the four limits at the leader |

The costs: consumers that are far behind may now take about a third of a full reactor, and large answers may add 0.1 s to the queue of a link that the log has filled.

## The second attempt: the consumer

On 183 machines with 360 shards, four parts still printed a quarter of the commits. About 25 s of their lag was not theirs: six shards had no lasting leader for that long, and a part cannot pass a shard that it needs.
But they made only 20,000 to 25,000 a second before that. On 66 machines one part was 5 to 15 s behind 52,500 a second.

### The roofline

The peak makes about 262,000 commits a second. Each has 1.1 KB on two shards, takes 1.5 KB in memory, and 3.5 KB as JSON.

| Limit | Figure | So one part can take |
|---|---|---|
| Its processor | 11 to 15 µs a commit here, and 15 to 21 on the fleet's machines. Merging and writing are on one thread | 110,000 a second at best there, for one second. With four parts that leaves too little to catch up |
| Its memory | 512 MiB must hold what commits while the slowest shard answers | 110,000 a second, if that takes 3 s |
| The lag | The slowest primary's list, and then the slowest shard's values | One to two of the longest stalls, however the calls are made |
| A round of calls | 450 calls for a quarter of the feed, when 12,288 commits have gathered | 11,000 a second for all parts together, however many there are: under 1% of the checkout's |
| The nodes | 22 µs a commit with one or four parts, 27 with eight, and 36 with sixteen, since each reads past the others' records | 0.04 core a node with eight. The feed's half core is no limit |

So eight parts suit the peak, and nothing physical is in their way.

### The model

The earlier model charged a page only for the values in it, and had no shard that was always slow. `coordinator/src/feed/peak.rs` has both, and repeats the miss. Round trips take 20 to 50 ms, and 0.3 s for one shard in 30.
Each shard also stalls once in 160 s, or in the harsh case 40. One stall in 20 lasts 3 s, so in the harsh case there nearly always is such a one.

Seconds behind in a minute: the median of each second's worst, and the worst. Unless a row says otherwise there are 360 shards and four parts.

| | Before | After | MiB after |
|---|---|---|---|
| No slow shard | 0.7, 0.8 | 0.2, 0.2 | 15 |
| The usual case | 9.0, 14.2 and growing | 1.1, 4.2 | 341 |
| 60 shards | 1.0, 4.1 | 0.8, 3.5 | 346 |
| The slow shards take 1 s | 25, 46 | 2.5, 4.6 | 347 |
| One shard is away for 10 s | 16, 21, and it never catches up | 1.6, 10.9 | 430 |
| Harsh | 15, 27 | 3.6, **6.2** | 454 |
| Harsh, eight parts | 18, 35 | 3.4, **5.5** | 211 |
| Harsh, sixteen | 23, 46 | 3.6, **5.6** | 103 |
| Harsh, one | 26, 46 | **12, 18 and growing** | 543 |

More parts made it worse before. **The main limit was the pages, and not the lockstep** that I had blamed. A batch's calls shared 16 MiB, so each of 360 shards got 45 KB. A shard also charges for the other parts' records,
and so needed about five pages in a row. Each cost the slow shard's round trip again.

| Change | The same figures without it alone: usual; harsh; slow shards of 1 s |
|---|---|
| An ask takes all that waits for its shard, of whichever batches, with a page that is sized for those commits | With the old page: 9.2, 13; 13, 15; 29, 52 |
| The batches reach 5 s ahead, not 2 | 1.3, 4.2; 5.7, 8.3; 6.6, 11 |
| A busy primary's list gets eight times the page | 1.1, 4.2; 3.6, 6.2; 12, 21 |
| Rounds of lists overlap, on a timer, once half a batch has committed | 1.6, 5.5; 4.2, 7.2; 3.0, 4.6 |
| A shard that has yet to answer is asked again after a page's worth, or half a second's | 1.2, 4.2; 3.6, 6.2; 3.5, 4.6 |
| The feed's calls pass a leader's window. A consumer of everything had one coordinator's share, which is one call | In an earlier harsh model, with the slow shards so limited, it ended 15 s behind, and 50 with 60 shards |
| A busy feed's calls pass the client's line, where each wide round held up all others for 0.1 s | Inferred from the code, and not measured |

A quiet feed still makes one round at a time, and so does a hub. Idle watches therefore make no more calls than before.

### Real processes

| Where | Result |
|---|---|
| 66 storage machines, 126 shards, 105,000 a second, three parts. One run | A median of 0.7 s behind, and 3.5 s at most, as a zone was cut off. When every node was restarted it was 10 s, and under 2 s three to five seconds later. Each part took 0.5 core and 240 MiB, or 400 after the restart |
| Catching up on six idle nodes of one busy machine, with 60 shards | Thousands a second, before: 53, 69, 58. After: 67, 63, 58. With pauses of up to 0.1 s: 65, 67, 56, and 58, 67, 58. **No gain** |
| The same with 360 shards, in runs of only 2 s | Before: 49, 50, 60. After: 52, 73, 74. With pauses: 44, 39, 45, and 60, 58, 50 |

The kernel here has no `netem`, so the local runs had no long round trips. After the restart the fleet's parts stayed at 1.6 s for as long as the load lasted, and I do not know why.
My first script took the cluster's clock to be steady. It gained 1.7 s at a time in a night with a cut and 63 splits, so a lag must be read against a recent timestamp.

### Options

| Option | Verdict |
|---|---|
| Reach further at each tick of the timer, and not only when a batch is taken | It gained nothing. A test with random replies showed that a consumer with a stuck first batch then fetched the later ones, dropped them for their size, and fetched them again without end |
| Fetch values before the lists are merged | Not built. A late primary's commits touch nearly every shard, so the two waits would still add up |
| Shards stream their writes by time, unasked | Not built. It is the only way to one stall in place of two, and needs new messages |
| The command widens its pipe | No. A named consumer acknowledges what it has written, so a reader that dies would lose more |

**What stands in the way** of 5 s is now the shards: an outage of one holds up every part, and two stalls of 3 s in a row make 6.
