# Nodes with different private keys could not open each other's envelopes

**Found by** an independent tester of [couriers](shards-cut-apart.md). Two shards were cut apart while only one side had the nodes' renewed certificate. A rival with other prefixes than the dead holder's reached
all nodes, and still waited after 25 s. By reading, limited certificates cannot carry [timestamps](shard-cut-from-meta.md) between such nodes either.

**Cause.** The key for envelopes was derived from the node's own private key. The same holds where each machine has a node certificate of its own.

**Fix.** A node that cannot open an envelope sends it back with its *card*: an X25519 key that it has signed once with its certificate. The first node seals the contents again, under the key that the two cards give, and adds its own card
and the highest timestamp that it knows to be issued. Each keeps that key until its TLS files change. So public-key work is done once for each pair of certificates and reactor, and not at all where the nodes share one.
After a bad card a reactor checks no new one for 0.1 s.

**A fix that was undone.** In 1b41ab3 a node signed each envelope with its certificate, and the answer was encrypted with HPKE to the node that asked. That freed the row in 5.3 s. But another tester showed that three
limited viewers of a seat map with 3,000 holds then overloaded the nodes in a cut: they used 1.7 cores in place of 0.3, and refused 84 of another client's 91 writes. They also failed
20-59% of limited clients' reads for 10 s after an outage of the meta group. Neither takes a renewal, so these were the worse bugs. Both went with the undoing.

Keeping the previous key would not outlast a restart. A secret of the cluster's own would have to be stored and spread, and would stay with whoever once had a node's disk, whatever was revoked.

**Test.** `nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed` and `a_limited_certificate_reads_and_writes_on_a_shard_that_is_cut_off_from_the_meta_group` make real cuts. The tests in
`callers/envelopes.rs` try changed bytes, other roles, authorities and clusters, and a revoked certificate.

**Cost.** Between different certificates an errand takes three round trips each way, not one. The server has one more dependency, `x25519-dalek`. A client that keeps sending bad cards can delay a node's first contact with another certificate.

The load that undid the first fix was run again, once each way, on nine nodes for 25 s. With a certificate for each node the rival had the row after 5.1 s, the nodes used 0.46 cores, and none of 101 writes was refused.
With one certificate for all it was 5.2 s and 0.36 cores. The outage of the meta group was not run again.
