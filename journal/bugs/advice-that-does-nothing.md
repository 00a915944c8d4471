# `status` advised an `accept-risk` that could not help

**Found by** an independent tester, a model, in two ways.

- The meta group was recovered from a disk from before a `remove-node`. Its map listed the removed node for a shard whose other two disks were empty. `status` named an `accept-risk` that was refused, and the cluster never served.
- Two disks went back to before a split. After `accept-risk`, the parent's replica followed a leader, but did not catch up while the child waited for an operator. `status` named the same command again, ahead of the one for the child.

**Cause.** `accept-risk` was the advice for any recovering replica of a group that did not serve. The command does nothing for one that waits for no proof, or that follows a leader.

**Fix.** If the replicas that answer have no store and wait for no proof, `status` says to start the other nodes, on empty folders if need be, and then names `abandon-shard`. For a replica that is catching up, it points to the other shards that do not serve.
Letting `abandon-shard` pass over a silent node was rejected: the recovered map cannot know that the node was removed, and it may have the only store.

**Cost.** None.

**Why the tests missed it.** The simulator's operator does not read `status`, and no test of the command has a meta disk from before a removal.

**Tests.** `empty_replicas_that_wait_for_no_proof_are_not_sent_to_accept_risk` and `a_replica_that_follows_a_leader_is_not_sent_to_accept_risk`.
