# A shard stays down for a whole partition, although two replicas reach each other

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

One replica was paused for 2 s. It woke into a partition that left it with a second replica, and the third with the meta group's majority. Clients reached every node, but a dead holder's row came free only when the cut healed, after 27 s.

**Cause.** While it was away, the other two made [a bond](bonds-outlast-the-meta-group.md). Only the meta group or the third replica can cancel that (`node/src/raft/bond.rs`).

**A possible fix.** Let a client relay the cancellation.

**Test.** `two_replicas_serve_in_a_partition_although_one_has_just_been_away`.
