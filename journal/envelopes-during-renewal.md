# Nodes with different private keys cannot open each other's envelopes

**Found by** an independent tester of [couriers](shards-cut-apart.md). Two shards were cut apart while only one side had the nodes' renewed certificate. A rival with other prefixes than the dead holder's reached
all nodes, and still waited after 25 s.

**Cause.** The key for envelopes is derived from the node's own private key. By reading, the same holds where each machine has a node certificate of its own.

**Open.** The row comes free when the cut heals, the renewal is complete, or a client whose certificate covers the holder carries the verdict. No fix was tried. Keeping the previous key would not do, since the side that has
yet to be renewed must open envelopes too. It takes a secret of the cluster's own, which must be drawn, stored and spread, or envelopes that are addressed to the other nodes' public keys.

**Test.** `nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed` is expected to fail. It compares the two keys, and makes no cut.
