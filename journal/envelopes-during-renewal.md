# Nodes with different private keys cannot open each other's envelopes

**Found by** an independent tester of [couriers](shards-cut-apart.md). Two shards were cut apart while only one side had the nodes' renewed certificate. A rival with other prefixes than the dead holder's reached
all nodes, and still waited after 25 s. By reading, limited certificates cannot carry [timestamps](shard-cut-from-meta.md) between such nodes either.

**Cause.** The key for envelopes is derived from the node's own private key. The same holds where each machine has a node certificate of its own.

**Open.** The row comes free when the cut heals, the renewal is complete, or a client whose certificate covers the holder carries the verdict.

**A fix that was undone.** In 1b41ab3 a node signed each envelope with its certificate, and the answer was encrypted with HPKE to the node that asked. That freed the row in 5.3 s. But another tester showed that three
limited viewers of a seat map with 3,000 holds then overloaded the nodes in a cut: they used 1.7 cores in place of 0.3, and refused 84 of another client's 91 writes. They also failed
20-59% of limited clients' reads for 10 s after an outage of the meta group. Neither takes a renewal, so these were the worse bugs. Both went with the undoing.
Such a fix needs many transactions in each envelope.

Keeping the previous key would not outlast a restart. A secret of the cluster's own would have to be stored and spread, and would stay with whoever once had a node's disk, whatever was revoked.

**Test.** `nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed` is expected to fail. It compares the two keys, and makes no cut.
