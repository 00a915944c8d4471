# A leader counted what a follower said before its disk went back

**Found by** a model of [receipts](../receipts.md), and then shown on the real nodes in lockstep: 11 seeds of 20 lost an acknowledged commit with one old disk.

**How.** A leads. B syncs an entry, acknowledges it, and starts on a copy from before. C reports to B, and only then gets the entry. A commits it by B's old
acknowledgement and C's new one, dies before its own sync, and reports without it. A and B then elect a leader that lacks it.

**The wrong guess.** B was to rejoin in a higher term, which deposes A and so voids what A had counted. But B rejoins only after A's report, and that waits for
the very sync that has stalled. Until then the old term goes on.

**Fix.** C records B's start before it reports, and every later message of C's names that start. So A hears of it at the latest with C's acknowledgement, and before it counts that.
It then forgets all that B has said. What B's old start still has on the way was fenced off already.

## All that is remembered of a peer

| What | Across the peer's restart | Done |
|---|---|---|
| How much log it has acknowledged | The hole above. It also opens if the leader hears of the restart only from C, or gets B's acknowledgement late | Reset. Four orders are tested |
| The same, if nobody has heard of the restart | Safe: B takes no part before C's report, and a report made after C's acknowledgement has the entry | |
| Its confirmations of reads | True when given, unless the disk was superseded even then | Dropped. The next heartbeat repeats the round |
| Its fitness, its members and its time on probation | Could begin a transfer or a change of members that then waits. No loss | Reset |
| Its vote, and its report | Were dropped already | |
| A snapshot on its way | The new start refuses the next chunk. A finished one moves only the next index, and counts towards no commit | |
| A transfer to it | Times out after 150 ms | |
| Its lease clock | Readings only move a clock forward, and a first one must be recent by stamps that name the start | |
| Its term, as a timestamp's witness | It answers only when it has caught up, and a peer has accepted its start | |

## What could then go

With the reset, the higher term has no job left. A replica now rejoins in the highest term that was reported, with its vote for that term spent. So a reboot deposes nobody.
Before, a node that kept restarting discarded every snapshot of its shards, and blocked its own drain for good.

Heartbeats no longer carry how much the follower has acknowledged, nor their answers whether it has lost that. A log shrinks only at a start.

One story got slower by this, from under 200 ms without a leader to 206: the election that the rejoining replica used to force had cut a failed transfer short. The trace showed that a replica which had
caught up still ignored requests for votes below its floor, and so did not learn that it was next in line. It now drops the floor once its own log is that new.

## Why no seed had found it

It takes six faults within about 0.2 s, in order, and the seeds draw one every second or so. They now also draw them together, as a *relapse*, with every time at random.

**Result.** With the old count planted again, `stormy` seed 584 was the first to fail. Without it, 3,000 `stormy` and 3,000 `small` seeds passed, with 2,893 relapses.
