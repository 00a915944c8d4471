# The parts of a split shard move apart

**Problem.** A split leaves both halves on the same three nodes. [On 183 nodes](fleet-8.md#what-stands-in-the-way), eight of a night's nine worst shards were two such families.
With a zone away, a family has one heir and one last follower. The nodes' counts of replicas are even, so the planner saw nothing to do.

**The rule.** Shards with the same three nodes are *twins*. In calm times one that was split off moves to three nodes that no shard has, and no move for balance makes more twins. So the moves end. No format changes.

| Option | Result |
|---|---|
| Count twins in the planner's rank, and nothing else | Reasoned. Each such move unsettles two nodes' counts, and balance then copies a shard that need not be a twin: up to 360 copies for 60 shards cut in four |
| No two shards share two nodes | Reasoned. At least 360 copies, and most small clusters can never satisfy it |
| Part all twins | A new cluster of 7 nodes and 14 shards then made a move |
| Move the child as it is born | A shard cannot split while it moves, so a run of splits would wait for its own copies |
| **Two twins change places** | Chosen. 180 copies, which is the least, and 12 at a time. Every node keeps its count |

A twin leaves the node with which its other two share most. So the parts of a family leave different nodes, and no host keeps all four.

**When.** The cluster must have been calm for a minute: no split, no silent node, no new meta leader, and a median delay under 30 ms. A shard with a starved replica waits.
A cluster needs twice as many sets of three nodes as shards, which is 12 nodes at the default number of shards. Smaller ones are left alone.

**What it does not do.** A starved host has as many replicas as before, and beside a lost zone each of them still waits for it. Three of a family's four parts keep each host, and both halves of a shard that was split once keep two.
The gain is in the heirs, and it has not been measured on many machines. A copy that is under way when a zone goes is not called off.

## More rules for copies

| Rule | Why |
|---|---|
| No copy for a slow follower begins from a node that took over a shard in the last 10 s, if the old leader has not reported since | The node that led the four worst shards of one night was also sending a copy. A rebuild does not wait |
| In calm times a busy shard's follower moves once its delay has been 60 ms for 30 s and the time of its copy | Beside a lost zone, a copy of 33 GB comes too late. The [median spell](steal-time.md) is 5 to 10 s, so the time of a small copy alone would move a replica every 3 s |
| In a busy cluster no replica moves only for the nodes' counts within a minute of a silent node or a new meta leader. None ever moves for them to a starved node | On 66 nodes, 3 s after a restart of all, the new meta leader had forgotten which nodes were slow. It began 17 such moves while every shard refused buyers, most of them back onto starved hosts. Six more began as a zone returned |

The counts do not wait for calm, since an overloaded cluster is never calm, and needs its new nodes most.

The meta leader judges who is starved by the delays that it hears anyway. A node that a replica has left gets none back while it stays starved, or balance would undo the move every five minutes.

The first rule rests on one observation. It costs a shard whose heir has a starved follower up to 8 s more before its copy begins.
