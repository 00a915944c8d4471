# A receipt that was used on a copied folder could lose commits

**Found by** an independent tester, a model, by reading the manual's table of old disks.

**How it showed.** With one node down, a second rejoined by its [receipt](../receipts.md) on a copy of its folder, and sold a seat with the third. The third's disk went back, and the second started on its original folder.
All three then served without the seat.

**Cause.** Only the receipt's holder had recorded the copy's start. The meta group logged the use of a running receipt, but not of one from a shutdown.

**Fix.** The meta group logs that start too. Two replicas that both lack proof ask it before they rejoin, and the one on the folder that was left learns that its disk is bad. The shard then waits for an operator.
Both use the question that running receipts have, so no format changes.

**Cost.** After a power cut each replica adds an entry to the meta group's log, and may rejoin up to 0.5 s later. It waits no longer, or a shard with all its disks would need the meta group to free a lock.

**The rest.** The meta group may not answer in that time, or may have gone back with the same two disks, as on three nodes. A node now [recognises a copy of its files](../copied-folders.md), and uses no receipt on one.
With snapshots of whole disks, all is just as after a shutdown and a power cut with no commit in between, from which the cluster must start by itself. No design can tell those apart.

**Tests.** `a_meta_group_on_other_nodes_remembers_that_a_receipt_was_used_on_a_copy`, and the first in `raft_nodes/copied_folders.rs`.
