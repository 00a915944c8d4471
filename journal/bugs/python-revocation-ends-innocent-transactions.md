# A revocation ended Python's transactions at a gateway that was not revoked

**Found by** an independent tester, a model, checking [the fix for revoked gateways](running-client-trusts-revoked-gateway.md) before its release.
Transactions were rolled back by a first list that named only a client, if a dial had once failed. They were also rolled back when a gateway's earlier certificate was revoked.

**Cause.** A channel ends when any certificate that it trusts is revoked. After a failed dial it trusted all, and otherwise all that its address had ever shown.

**Fix.** A channel from before the first list is [judged by its own certificate](python-tls-probe-in-cuts.md). That alone left the second case in a client that already had a list. So a checked channel's first try trusts only what the latest probes saw.

**Why the tests missed it.** No dial failed in them, and no address changed its certificate before a revocation.

**Tests.** `test_a_first_list_spares_a_transaction_although_no_new_connection_works` and `test_revoking_a_replaced_certificate_ends_no_transaction`.

**Cost.** Behind a balancer with several certificates, the first try fails more often. Later tries trust all that the address has shown, and end with any of them.

**TypeScript** had the second case too, since its channel does not say which of its connections are open. A channel that has lost its connection is now replaced at the next call, and its certificates are forgotten once its last call has ended. Until then a revocation ends only its own calls, which a second tester found missing.
A third found the mirror image: revoking the new gateway ended the calls at the stopping one. Each call now remembers its channel's certificates.
Only clearing the channel's list was rejected: gRPC can take up a spare connection without a new handshake. `typescript/test/tls.test.ts` shows it.
