# `accept-risk` kept the cluster's name, and a seat was sold twice

**Found by** an independent tester (a model), on real processes. The given-up disks returned, and a client with the name that `status` showed was served by them. Either the node had moved to another machine and its replacement ran on the first, or two nodes had been drained and removed while the good one was down.

**Cause.** [The name was kept](../listed-recoveries.md) if a note beside each marker showed that the lost disks could never prove themselves current. Neither a move nor `remove-node` cleared that note.

**Fix.** Every unsafe recovery of the meta group renames the cluster. The notes, the gossip about them and `raft/machines.rs` are deleted. A meta leader of 0.5.0 hears from new nodes that they are not accounted for.

**Cost.** After the commonest such recovery, with the lost disks' machines still up, gateways and Rust applications now need the new name too.

**Test.** `the_cluster_is_renamed_whatever_markers_the_machines_have`. The seeds never moved a node and then returned its given-up disk. There is no longer a case for them to miss.
