# The audit trail blamed a client for the envelopes that it carried

**Found by** an independent tester (a model), on real processes, after [a client began to carry cancellations](shard-down-for-a-partition.md). With a certificate for each node, one cut gave a limited client six or seven `forbidden` lines.

**Cause.** A client brings an errand to each replica of a shard that has no leader. On its second and third trips an envelope opens at one node only, and the others refused it. Before, that took a change of leader in the middle of an errand.

**Fix.** A node drops such an envelope, and answers `Done`. Whoever asked will ask again. One that any node should be able to open is still refused and recorded.

**Test.** `a_client_is_not_blamed_for_an_envelope_that_is_for_another_replica`.
