# Only one rule refuses, and only for a real overload

## The problem

Six nodes beside a slow one refused thousands when a zone was lost, although they had capacity to spare. And after a burst, refusals went on for seconds or for good.
Five things refused: a node's tolerance, a gate's, a coordinator's own admitted share, a first call that had grown too old for its lease, and the same at a node.

I logged the rule behind each refusal. Six nodes on 16 cores had 12,000 transactions a second, one ran for 6 ms in 20, and a zone was silent for 16 s. One run each:

| Build | Refused | By |
|---|---|---|
| Before | 32,815 | **87% of the refusals at gates**, mostly of the *healthy* leaders, whose windows had shrunk to about seven calls for each coordinator. The rest by the slow node, which led |
| With the first change below | 36,503 | 4% at gates. The slow node led for longer in that run, and refused nearly all |
| With all but the row's gate, and leaders chosen by the ranking | **0** | Also in two more runs with the gate |

So the count of refusals alone would have shown no gain from the first change. It took placement too.

## The changes

| Change | Why |
|---|---|
| A leader's window goes by the time on the link: the round trip, less up to 0.1 s that it waited in the two nodes' queues | A slow last follower looked like a full link. The window then shrank to what had just been carried, which made the follower no quicker, so it shrank again |
| A coordinator whose calls pile up sets itself a window, and no longer refuses a share | The share grew back slowly, and two counters of arrivals existed to undo that. A window holds nobody back once the load fits. The gate takes over what is left of its 2 s |
| A tolerance rises whenever its queue is empty | [It stayed cut](bugs/refusals-after-a-burst.md#the-fix-that-replaced-these) |
| It sinks four times as fast while all is refused, and that of reads is never above that of transactions | Each node, and each kind of work, took its own 2.5 s to be cut. Refusals had a p99 of 1.3-2.4 s throughout a burst of 10 s, and now of 0.2-0.4 s after its first 3 or 4 |
| A gate starts afresh with a new leader, and counts waits from then | The wait for one leader says nothing about the next |
| A first call that is too old for a lease goes back to the gate | It was refused if the window was full, after as little as 1.2 s |
| A hot row has a gate | [Its burst stood before its own commits](starved-hot-row.md#a-gate-for-the-row) |

`bursts.rs` and `demand.rs` are gone. `backlog.rs` stays, as the detector and the window.

## What failed, or was not built

| Tried | Result |
|---|---|
| Taking all of the two nodes' waits off a round trip | **A collapse,** with the nodes' links saturated on a busy machine: 18 to 427 commits a second, where 0.4.1 made 538 to 1,188. Calls came too late for their leases, which counts as a wait of seconds, so round trips of 7 s passed for an empty link. The simulator showed none of it |
| Setting the coordinator's window once answers are 0.5 s slower, and not 1 s | A machine that has a quarter of the needed speed for 0.9 s in each 1.9 s had 1,327 refused. The window lags behind each recovery |
| Letting that window grow whenever calls had waited for it | The queue swung up to 0.45-0.57 s. It now grows only from what was in use |
| A window that always exists | Not built. It cannot tell a distant leader from a queue until it has shrunk, and every plain call would pay for its bookkeeping |
| One delay for all of a node's tests of a full link | Not built. Reservations, pieces and congestion still time the link themselves, and none of them refused in these runs |

A node still refuses a first lock that has stood in its line for most of its lease's allowance.

## A true overload

Three runs of each on a quiet machine, in turn, without the quicker cut, the row's gate, the ranking, and [first locks on other shards](one-inbound-queue.md#what-i-got-wrong) as newcomers. "Before" had no inbound queue yet.

| Commits a second in the burst | Before | After |
|---|---|---|
| `scripts/saturate clients 20 200 8000` | 1,280, 1,249, 1,275 | 1,570, 1,581, 1,579 |
| `scripts/saturate nodes 40 200 13000` | 883, 1,753, 1,911 | **642, 908, 1,674** |
| `scripts/overload 0-2 3-15 80000 22` | 16,946, 23,940, 18,418 | 15,719, 17,438, 15,612 |

No run lost a lease or failed its audit. With the nodes' links saturated, both builds deposed leaders on that machine, and two of the later build's runs had not recovered 10 s after the burst. That build took all of the nodes' waits off a round trip, which is the likely cause.
With the limit of 0.1 s and the ranking, side by side with 0.4.1 on a busy machine, it made 2,253 and 2,538 against 3,109 and 3,004, and recovered. Leadership changed six and seven times, mostly because a node looked slow. I did not trace that gap.

Later, with all the changes, on a busy machine and not strictly in turn, `scripts/overload` made 14,811, 14,612 and 13,267, where 0.4.1 made 24,934 and 17,113. So **a deep overload has less goodput than it had**, by a fifth or more.
In exchange, checkouts that were admitted just before the burst had a p99 of 0.2-1.1 s and not 2.5-4.8, and a node took 560 MB and not 950.
0.4.1's coordinators refused nearly everything themselves, since its queue stood in the sockets. Now the nodes make about half of the refusals, because the share that they tell swings, and they sometimes idle for 0.2 s. A steadier share is the next thing to try.
