# What the judges excuse of P4

**The problem.** Some excuses had been added as seeds failed. One that matches no condition of P4 and no known issue hides a bug. So I read each against [the promises](../docs/promises.md).

| The simulator does not judge | It matches | Change |
|---|---|---|
| While two of a shard's nodes are in trouble, or up to 1 s after | A majority that has caught up | |
| After two failures at one shard near the lease's end | At most one lost leader | |
| Lost messages within 0.3 s of each other | A majority whose members reach each other | |
| After a node's clock has leapt | The rate of `CLOCK_BOOTTIME` | |
| A lock from before its request arrived | The details of P4 | |
| A replica that a bond ignores | "A replica that returns", and a known issue | It stays. [A change that shortened it was undone](bugs/bonds-outlast-the-meta-group.md) |
| Any change of leader on disks that take 0.2 s to sync | A known issue, but only for two changes | One change is now judged |
| An election, for 0.7 s after a congested link's queue has filled | The leader has failed only then. Locks are judged all the same | |

`leasehold check` judges wherever every three nodes have a majority. A fault counts until 2 s after its end, and a lost disk until 5 s have passed without another. That is the same majority, and nothing there is needless.

**Wider than the promise.** The simulator counts a follower's failure like a leader's, and a node that is only slow or congested as absent. `leasehold check` also counts a slow node as absent, and takes any two nodes to share a shard.
So neither judges a shard with two sick nodes. The known issues on starved and stuttering nodes lie there, and only scripts show them.
