# A shard stays down for a whole partition, although two replicas reach each other

**Found by** an independent tester (a model), on real processes of 0.5.0.

One replica was paused for 2 s. It woke into a partition that left it with a second replica, and the third with the meta group's majority. Clients reached every node, but a dead holder's row came free only when the cut healed, after 27 s.

**Cause.** While it was away, the other two made [a bond](bonds-outlast-the-meta-group.md). Only the meta group or the third replica can cancel that (`node/src/raft/bond.rs`).

**Fix.** A replica that knows no leader, and has had no answer to its cancellation for 0.2 s, gives it as an errand to a client whose call it refuses. The meta group logs it as before, and the client brings the answer back.
Only the way is new, so no old disk counts that did not before: the answer has the logged incarnations, and a late or repeated one is what the network could always deliver. A limited certificate carries both in envelopes.

An errand used to wait for its group's leader, and this one is what the group lacks to elect one. So a coordinator that has lost a shard's leader also sends the errand to each replica. Whichever gets the answer passes it to the giver.

**Cost.** Two requests of format 9, so it works after `finalize`. A replica gives out at most five errands a second.

**Why the seeds missed it.** A cut counts as noise for their judge of bonds. The stories' `hold cancellations` now holds the errand too.

**Test.** `two_replicas_serve_in_a_partition_although_one_has_just_been_away`.
