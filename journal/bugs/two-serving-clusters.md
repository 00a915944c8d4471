# An empty node joined an earlier cluster that still served

**Found by** an independent tester, a model, by reading what [the first fix](earlier-cluster.md) had left.

**How it showed.** Two clusters served, and listed one address. An emptied node there joined whichever offered its map first, and so might never refill its own.

**Cause.** A cluster with leaders got the node at once, before the other had greeted it.

**First fix.** An empty node listened for a second, and joined none while two clusters that served wanted it. With that wait for every node, a `drain-node` straight after `add-node` sent the replicas elsewhere, so a cluster's newest node did not wait.
An earlier cluster still got a node that heard only it for that second, or whose address was that of its newest node. An empty disk cannot know of a cluster that it does not hear.

**Fix.** An empty node [is told its cluster](../told-cluster.md), and the guessing has gone.

**Tests.** `an_empty_node_joins_no_earlier_cluster_while_it_is_cut_off_from_its_own` and its neighbours in `raft_nodes/look_alikes.rs`, and `server_joining.rs`.
