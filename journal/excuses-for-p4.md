# What the judges excuse of P4 to P6

**The problem.** Some excuses had been added as seeds failed. One that matches no condition of its promise and no known issue hides a bug. So I read each against [the promises](../docs/promises.md).

## The simulator

| Of | It does not judge | That matches | Change |
|---|---|---|---|
| P4 to P6 | Beside a node whose processor, disk or network is merely slow, and one more in trouble | Nothing | Deleted |
| P5, P6 | Likewise for a congested node, whose heartbeats wait 0.3 s at most | Nothing | Deleted, which [found a bug](bugs/heartbeats-go-back-to-a-cut-leader.md) |
| P4 | After two failures at one shard near the lease's end | At most one lost leader | A follower's failure no longer counts |
| P4 | While two of a shard's nodes are in trouble, or up to 1 s after | A majority that has caught up | |
| P4 | With a congested node as one of those two | Its entries wait up to 5 s, so it is no part of a majority | |
| P4 | Lost messages within 0.3 s of each other | A majority whose members reach each other | |
| P4 | A lock from before its request arrived | The details of P4 | |
| P4 | A replica that a bond ignores | "A replica that returns", and a known issue | [A change that shortened it was undone](bugs/bonds-outlast-the-meta-group.md) |
| P4 | Two changes of leader on disks that take 0.2 s to sync | A known issue | One change is judged |
| P4 | Starved and stuttering nodes, which only stories have | Two known issues | |
| An election's 0.7 s | For 0.7 s after a congested link's queue has filled | The leader has failed only then. Locks are judged all the same | |
| P4 to P6 | After a node's clock has leapt or stood still | The rate of `CLOCK_BOOTTIME` | |
| P5 | When noise spoilt round trips in two fifths of one lease | A round trip in each fifth | |
| P5 | When every replica was out of reach, cut from a peer or in trouble, unless one stopped only briefly | A replica that has not been left behind, and the row on stalls | |
| P5 | A coordinator that gave up, or was silent for a lease | "Unless it asks", and P6 | |
| P5 | An expiry in a recovery that may lose commits | "Or an operator" | |
| P6 | One interval more, and 0.4 s without a majority | The details of P6 | |

A slow resume has no excuse. Its lease is judged from its call on, and the planted bug `slow_resume_is_not_renewed` stands for it.

**Narrowed later.** A node counted for a group even before it had a replica of it, so one move at the end of a run excused much before it. And a node with a stalled disk counted as out of reach for P5, although it notes heartbeats.
Without both, 1,200 `sick` seeds lost no live lease. In return P5 is judged from [before any congestion or stall that has put a verdict off](seeds-under-stricter-judges.md).

**Still wider than the promise.** A group that has moved counts the nodes that it has left.
An election is not timed beside a slow node and one more in trouble, since the look for a leader allows only 50 ms for its answer.

## `leasehold check`

| Of | It does not judge | That matches | Change |
|---|---|---|---|
| P4 | Unless every three nodes have a majority. A fault counts until 2 s after its end, and a lost disk until 5 s have passed without another | A majority that has caught up | |
| P5 | Unless the client reached such a majority, or one of three nodes had no fault | A round trip with a replica that has not been left behind | |
| P4 | With a node or client that is `slow` counted as absent | `chaos` records that only for a stall: 0.4 s of the machine or its disk, or 0.3 s of a client. Nothing merely slow is recorded, so it is judged | |
| P5 | Beside a stall or pause that, with those 2 s, is over the lease less a heartbeat interval | The row on stalls | Any stall had been an excuse |
| P6 | A silence under the lease, a heartbeat interval and 0.5 s | The details of P6, and 0.1 s for the lease clocks | It was the lease plus 2 s |
| A `ttl` | A resume under 0.5 s after it | The same | It was 2 s |

SIGSTOP takes effect only once one of the process's threads is scheduled. The narrower P6 cannot absorb that, so `chaos` now waits for the stop and records how long it took.

In 30 runs of 50 s, half of them on one shared core, the new rules judged 545 zombies against 501, and 20,717 live leases against 20,344, and found no violation.
Four of the runs on one core had late handoffs, under the old rules too. I took them for the known issue of starved nodes, and did not trace them. In a fifth the consumer did not catch up in time.

**Still wider than the promise:**

| Excuse | Why a record cannot tell |
|---|---|
| With over three nodes, any two are taken to share a shard | Replicas move during a run, and nobody can ask where they are while the meta group is down |
| The 2 s after a fault, so that a 5 s lease is judged through a stall of 2 s and not of 4 s | A probe measures the stall, and a node may have stood still for longer |
| 0.4 s for a boot, also when there was none | A delay of up to 0.4 s is not recorded |
| 2 s after `max_hold` | The promise itself allows 2 s for the locks, and a lease is never under 2 s |
| A rival's grant during a stall, if the holder is never told that it expired | It could. I left it, since the simulator judges every expiry |

The simulator's judge of slow calls was too wide as well, and [has been narrowed](checks-made-strict-again.md).
