# An empty node joined an earlier cluster that still served

**Found by** an independent tester, a model, by reading what [the first fix](earlier-cluster.md) had left.

**How it showed.** Two clusters served, and listed one address. An emptied node there joined whichever offered its map first, and so might never refill its own.

**Cause.** A cluster with leaders got the node at once, before the other had greeted it.

**Fix.** An empty node listens for a second, and joins none while two clusters that serve want it.

**Failed attempt.** With that wait for every node, a `drain-node` straight after `add-node` sent the replicas to other nodes, which broke several stories. So a cluster's newest node does not wait, if it has no replica yet.

**Cost.** A node on a new disk joins up to a second later.

**What is left.** An earlier cluster still gets a node that hears only it for that second, or whose address is that of its newest node and has no replica. An empty disk cannot know of a cluster that it does not hear. Only a setting that names the cluster could tell it.

**Tests.** The last two in `raft_nodes/look_alikes.rs`, of which the second is expected to fail. The earlier test's old cluster had no majority.
