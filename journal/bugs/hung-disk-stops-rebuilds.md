# One hung disk stops the rebuilding of another node's replicas

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

In a zone of three nodes, one's disk hung and a second died. 45 s later 7 of the dead node's 8 replicas were still missing, although the third node had room. Without the hung disk that takes 9 s.
`status` said to wait, and never named the disk. `drain-node` of the hung node cures it.

**Cause.** Only read. The planner offers every node that answers, tries no second-best target, and calls a move off only if its target is dead or drained (`meta/src/planner.rs`). A hung node's load never grows, so it stays the best.

**A possible fix.** Report a stalled WAL, and treat such a node as dead. Call off a move that makes no progress.

**Test.** `a_dead_nodes_replicas_are_rebuilt_although_another_nodes_disk_hangs`.
