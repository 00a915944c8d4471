# Nodes with different private keys could not open each other's envelopes

**Found by** an independent tester of [couriers](shards-cut-apart.md). Two shards were cut apart while only one side had the nodes' renewed certificate. A rival with other prefixes than the dead holder's reached
all nodes, and still waited after 25 s.

**Cause.** The key for envelopes was derived from the node's own private key. The same held where each machine has a node certificate of its own.

**Fix.** A node signs an envelope with its certificate, and the other takes it if that could connect as a node. A question has a public key of the asker's, and the answer is encrypted to that with HPKE.
Both also say how far the oracle has issued, since such nodes do not know each other's [seals](limited-commit-in-outage.md) either. A limited certificate now gets every errand so, also about its own transactions.

Keeping the previous key would not have outlasted a restart. A secret of the cluster's own would have had to be stored and spread, and would have stayed with whoever once had a node's disk, whatever was revoked.

**Test.** `nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed`, which now makes the cut, and the tests in `crates/server/src/callers/envelopes.rs`.

**Cost.** For a limited certificate's errands only: two signatures, their checks and a key exchange each, and the node's certificate in each envelope. The courier can read a question, which names a transaction and no key.
The server depends on `hpke`.
