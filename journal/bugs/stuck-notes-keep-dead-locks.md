# Notes that waited for a connection kept dead holders' locks

**Found** by an independent tester (a model), on real processes, in the first form of [batched notes](../one-batch-of-notes.md). It was never released.
Nodes kept their connections but could open no new ones, and the leader paused or died. Handoffs took 7.3 to 12.1 s in five runs of nine.

**Cause.** A large batch takes the lane of snapshots, which is dialled only when needed. The followers kept saying that more notes were waiting, and the leader waited for them.

**Fix.** A batch that a later question has passed goes on Raft's lane. Six runs of six then took at most 5.0 s. Test: `leases_are_kept_through_a_follower_whose_lane_of_snapshots_is_stuck`, which has the same cause and judges the live leases.
