# A limited certificate could not commit without the meta group

**Found by** reading, in a search for timestamps that nobody checks.

**Cause.** A commit lands above every timestamp that its coordinator has heard of, and the primary takes that floor on a node's word, which the coordinator passes on. [Nodes had stopped believing](trusted-clients.md)
a limited certificate about that, since anybody can compute the checksum. So they asked the oracle, and while that was away the commit timed out.

**Fix.** A node's replies to such a client carry a seal: eight bytes of HKDF over the timestamp, keyed by the node certificate's private key. A call's word counts if its seal is right.

Leaving the heard timestamps out of a limited client's floor would not do: a prewrite's floor comes from another shard, whose nodes may share nothing with the primary's. A secret of the cluster's
own would have to be drawn, stored and spread, and the manual already gives all nodes one certificate.

**Test.** `a_limited_certificate_commits_on_a_shard_that_cannot_ask_the_oracle`, `a_limited_certificate_commits_above_a_timestamp_that_only_it_has_heard_of`, and `a_node_does_not_take_a_limited_certificates_word_for_a_timestamp` with wrong seals.

The first failed once under load, and its shard was cut down to one replica on a guess. With three again it passed 100 runs. On starved cores its commit timed out in three runs, and each time the logs showed
a new leader after the cut. That leader [could get no timestamp](shard-cut-from-meta.md), which was the system's fault. The test has its three replicas back. Since a courier could now save its commit, the second test stops the oracle too.

**Cost.** One byte in each call, reply and message between nodes. For a limited client nine, and an HMAC. Nodes with different keys, as during a renewal, still ask the oracle about each other's seals.
