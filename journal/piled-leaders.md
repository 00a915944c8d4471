# Leaders that stayed piled on one node

[one-ranking.md](one-ranking.md) has since replaced the rules here for moving a leader.

## The problem

Two sale nights at 75,000 a second, on three nodes of one 32-core machine, refused 1.59 and 1.13 million of 4.5. Each met a spell in which the disk's writes took 2-4 ms in place of 0.2.
That was known. But the refusals went on to the end, for 45 and 30 s after the disk was quick again, while half the cores were idle.

Pausing each of two nodes twice, for a second, does the same on a million accounts. The nodes then led 4, 0 and 9 groups for the rest of the night. I did not record the leaders of the first two nights.

A node that loses the lead twice is suspect for five minutes, and got groups back only from a leader that refused work. This leader hardly ever did. Its backlog seems to stay in its clients' sockets, where it
does not count, until the clients' own throttle refuses.

## Options

| A suspect gets a group back | Groups led in the end | Refused, of 3.4 million | Seconds lost to the host |
|---|---|---|---|
| When the leader refuses work | 4, 0, 9, in both runs | 456,133; 1,175,971 | 1; 295 |
| Also whenever calls wait for 40 ms | 4, 2, 7 | None, with a p99 of 48-254 ms afterwards | 1 |
| **Also once they have waited over 10 ms for a whole second** | 4, 4, 5, in all three | 464,839; 126,719; 466,223 | 20; 1; 54 |

The second stops at the edge of overload, and one hold-up is enough to trigger it. The third is kept, and only for a machine that leads several shards: any other would just pass its queue on.

**The third has not been shown to refuse less.** Its runs were on another machine, and each met a slow disk, which the second's run did not. One stopped refusing 3 s after the last pause, one after 12 s, and one not at all.
This rate leaves almost nothing for working off a backlog. The two rules should be compared on one machine, at 60,000.

Its cost is that a node which is really slow gets groups back, and loses them again, for as long as the others cannot carry the load.

## What is left

Below saturation, leaders stay uneven while the node is suspect, which after two outages is [now 45 s](bugs/uneven-leaders.md). Loading a night's accounts moved leaders in two runs of three, mostly for "its disk has stalled", although all nodes shared that disk.
Two such stalls make a suspect. That may be why [two nights at 30,000](nights-of-0.4.md#the-last-builds) had a higher median with more idle cores.
