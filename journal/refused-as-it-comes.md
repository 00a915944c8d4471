# Work is refused as it comes, and a lease waits in line

## The problem

Clusters with capacity to spare refused tens of thousands in the seconds after a lost zone, or when one node stood still. Nobody knew which rule did it. So the error now names its cause, and the benchmark counts them.

| 183 nodes at 300,000 a second | Refused | By |
|---|---|---|
| 60 shards, with no fault | 15,324, in one second | 13,968 too late for their leases, at one node that had stalled |
| 360 shards, and a zone cut off for 25 s | 58,387 | A full link 28,500, too late 20,208, a cut tolerance 6,230, a long queue 6,009 |

No link was full, and no overload lasted. The simulator's nights showed the other three on six nodes that were 70% busy.

## The causes

| Cause | Now |
|---|---|
| **A lease could not begin from a reading that was 2 s old.** So the real tolerance was 1.5 s, and each such refusal counted as a hopeless overload | The shard remembers the heartbeats that pass a waiting lock, and its lease counts from the last (`shard/src/early_renewals.rs`). That is the lease it would have had if it had been served at once |
| **A refusal at the head emptied the whole line,** and the tolerance then fell to 0.1 s for seconds. One moment over the limit cost all that waited | A first lock is refused as it comes. What stands in line is served, unless it has waited for 3 s |
| **The line's outlook went by its present pace,** so a stall looked like a flood | It goes by the best pace of the last 4 s. A stall's line is no longer than that has served in as much time |
| **After a stall of 2 s, new work waits for 3,** since the commits go first | The tolerance is 3 s, and a queue may grow for 4 s and not 2 |
| **A leader took a stolen host for a full link.** Its window shrank to one call for each coordinator, which shortened no round trip, so it stayed there | A window has room for the load that the link carried without a queue, at the present round trip |
| **A rollback stood at the back of the line,** behind its own first lock. The next attempt timed out on those rows | It passes, and the lock is dropped |

## What each change gains

Six simulated nodes, three seeds each. A night has about 8,000 buyers. *Stall* stops all for 2 s at 45,000 a second, and *crawl* runs them at 15% for 2 s. *Zone* loses one at 36,000 a second, while each host takes 30-70% in bursts.
Each row adds to the one above. The figures are those refused, and in brackets those that failed otherwise.

| Build | Stall | Crawl | Zone | Three nodes at 3.7 times their capacity: checkouts |
|---|---|---|---|---|
| Before | 1,510-1,571 (40-55) | 1,309-1,404 | 0, 162, 607 | 5,018-5,102 |
| 3 s, no flush, no outlook, and late locks start over | 430 (107) in the one seed that I read | Not read | 0, 0, 0 | Not run. Six nodes at 2.3 times collapsed |
| Early renewals | 0 (0-1) | 0 | 0 | 1,183-2,356, once new work also yielded to unread input |
| The outlook, by the best pace | 0 (0-2) | 0 | 0 | 730-5,091 |
| Refused as it comes | 0 (0-2) | 0-25 | 0 | 2,190-5,366 |
| The rest, and a new ranking of leaders | 0 | 0 | 0, in two seeds | 928-5,540 |

**The last column's collapses are the simulator's.** Each waiting lock's heartbeat costs a lookup of its verdict, and a step takes 512 of those. At 60 times their cost that is a round of 0.2 s, which deposes leaders.
With a step of 9, as the scale asks, four seeds made 5,487-5,633 checkouts and changed no leader. That is 9% more than before. The simulator's step is still unscaled.

The window's change shows in no simulated night, since the simulator's hosts do not delay their networks. Its only test is a model, in which a round trip of 80 to 400 ms holds back less than one period's calls. **It has not run on a fleet.**

## A true overload

On a quiet machine, in turn with 0.4.1. The new build had the window that grew by what it had held back, and kept its best pace throughout. It was not run again after those two changes.

| Commits a second in the burst | 0.4.1 | New |
|---|---|---|
| `scripts/overload 0-2 3-15 80000 22` | 18,866, 19,852, 27,729 | 17,255, 21,688, 21,750 |
| `scripts/saturate clients 20 200 8000` | 1,265, 1,292, 1,275 | 1,537, 1,561, 1,559 |
| `scripts/saturate nodes 40 200 13000` | 541, 2,161, 543 | **333, 334, 344** |

No lease was lost. In the first, checkouts from just before the burst had a p99 of 0.3-1.5 s, against 3.6-4.6. Over the whole night 0.4.1 still committed more, since it went on for seconds after the burst.
With the present window, side by side on a busy machine, the last made 862, against 727 for 0.4.1 and 309 before these changes. Alone it made 2,439. The 862 had not recovered 10 s after the burst, and 0.4.1 had.

`scripts/stall` stops real nodes as the simulator's scenes do. It ran once, at 8,000 a second, beside the build before, on a machine with a load of 120. The stop of 2 s refused 21,500 before, and none now.
After the slow 2 s both builds refused until the end, 115,000 and 54,000. I think that their cores could no longer carry the rate, but did not check. The old build's audit also found eight rows still locked, which I did not trace.

## What failed

| Tried | Result |
|---|---|
| Letting a late lock start over, instead of refusing it | Worse than refusing. It passes the line as an ordinary call, waits for its own earlier locks, and doubles the work. Thousands timed out |
| Allowing an older reading, with no heartbeat | Not built. The lease would have under two intervals left, so one failover could end it |
| No outlook at all | A flood put 15 s of work in line before the first had waited 3 s. Undoing that took the nodes 4 s, and deposed leaders |
| Growing a window by what it had held back | It passed the model, and failed a hot row on a narrow link. So did a floor that the window then grew from: both lifted it before the leader changed, and the successor had none to inherit |
| Refilling the reserve whenever the queue is empty | A gate then took seconds to refuse a burst that had only paused |

I expected the tolerance for growth to be the main cause, since most refusals came in the third and fourth second. It made a tenth of them.

## What it costs, and what is left

- **A real overload starts worse.** It cannot be told from a stall for 1.3 to 3 s, and those that were admitted meanwhile wait for seconds.
- **A waiting lock costs a lookup each second,** since its heartbeat asks for its verdict.
- **Saturated links between nodes still collapse in some runs, as in 0.4.1.** In a run that did not, the leaders' sockets to their followers held about 1 MB each, or most of a second. Locks are small and their commits follow a second later, so the window grows and is lifted before they come. That is a guess from the sockets' lengths.
- The coordinator's own window, and the node's four tests of a full link, are still apart. The rule for late locks and the flush are gone, but the code has grown.
