# Running Python and TypeScript clients trusted a revoked gateway

**Found by** an independent tester, a model, reading the manual, which asked for a restart.

**Cause.** Both read `revoked.pem` only when the client was created.

**Fix.** Both read it every second while they are connected, and at each handshake. Its entries only add up, so a damaged, older or deleted file lets nobody in again.
A gRPC channel that may lead to a revoked certificate is closed with its calls. Transactions on it fail as `unavailable`, and watches move to another gateway.

TypeScript sees each certificate that its channel accepts. Python's gRPC shows none, so it knows its peer only by [trusting no other](python-revoked-gateway.md), which it used to do only with a list. Two simpler ways were rejected unbuilt:

- Closing every connection when the first list appears would end innocent transactions when an unrelated client is revoked.
- Always trusting only certificates that were seen would make first calls fail behind a load balancer with many, even where nothing is revoked.

The first fix had Python probe before every connection, list or no list. That [cost calls and leases](python-tls-probe-in-cuts.md), so now it trusts the authority until its first list.

**Why the tests missed it.** Each created its client after the revocation.

**Test.** `a_running_client_leaves_a_gateway_that_is_revoked_and_no_other`.

**Cost.** Revoking a certificate that an address showed earlier can end the open transactions there once, although the gateway has a new one by then.
The cancelled call of a Python watch keeps its socket, with no call on it, until it is garbage collected.
