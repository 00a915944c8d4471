# The gateway's clients trusted a gateway under a revoked intermediate authority

**Found by** an independent tester (a model), on real processes, with the manual's commands for OpenSSL.

The root revoked the intermediate authority that had issued a gateway's certificate, or listed that certificate itself. Python, TypeScript, Go and Java went on sending rows there. A node with the same list refused it.

**Cause.** They looked up only the gateway's own certificate, and only under its own issuer.

**Fix.** They follow [the nodes' rule](../revocation-by-lookup.md): every certificate of the gateway's chain is looked up, and a serial number of eight bytes or more counts under any issuer.
Node links a chain by names alone, so TypeScript checks its signatures up to `ca.pem`. gRPC shows Python only a gateway's own certificate, so Python learns the chain on a connection of its own, and distrusts one whose chain it does not know.

Python first gave that connection half a second, and needed it to reach the same gateway. Another tester (a model) found that its first list then ended live holders behind a balancer or on a far link. It now waits up to 5 s, and any gateway under the same intermediate authority will do.
That tester also found that a first list ends the transactions at a gateway that has renewed its certificate since they began, as it did before. gRPC no longer shows such a connection, and one that cannot be traced [counts as revoked](../../python/src/leasehold/_peers.py).
That stays open, with the test `known_issues.a_first_list_ends_no_transaction_at_a_gateway_that_has_renewed`. To pass such a call would trust a revoked gateway that sends GOAWAY. Noting each connection's certificate while gRPC still shows it should work, and was not tried.

**Test.** The conformance case `a_roots_list_counts_for_a_gateways_whole_chain`. The older cases revoked only certificates that `ca.pem` had issued itself.
