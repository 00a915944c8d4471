# A split stopped another shard, which was cut off

**Found by** an independent check, on real processes, in four runs of four. A shard whose majority was cut off from the other nodes served through its clients, until any other shard was split.
It then refused every client that knew of the split, until the cut healed.

**Cause.** A shard cannot judge a call that was planned under a layout which its map lacks. The meta group began a split once every node had the plan or was silent, and took silent for dead.

| Option | Verdict |
|---|---|
| The refused client relays the map | Not built. A node would have to trust a client with the cluster's membership. |
| The client plans under the old layout for that shard | Not built. Its transaction may have the new shard for a primary, or carry values for it. |
| No split while a shard's majority is silent | Chosen. The command is refused, and a split that has been planned already waits. |

**Cost.** A shard that has really lost its majority holds up all splits, until its nodes are back or drained.

**Test.** `a_split_waits_for_a_shard_that_no_map_can_reach`.
