# After a certificate has expired, Python's first revocation list ends open transactions

**Found by** an independent tester (a model). The gateway's certificate had expired, which refuses only new connections. A running client then got its first `revoked.pem`, which named nobody involved.
Its open transactions failed, and so did later calls until the renewal. An expired client certificate did the same.

**Cause,** by reading. gRPC does not show its peer's certificate, so [probes on new connections](python-tls-probe-in-cuts.md) judge the old one. They fail on the expiry, which counts as not cleared.

**Fix.** A probe judges only the authority's signature and the list, and clears an address even if that refuses the client's own certificate. gRPC judges the dates of each new connection itself.
That let a near gateway's expired certificate end the probes before a far, sound one had answered, as a tester found. So once gRPC has failed, the probes wait up to 2 s for all.
Open transactions are [now judged](python-tls-probe-in-cuts.md#a-transaction-stayed-open-at-a-revoked-gateway) without probes.

**Cost.** None. Later calls need a checked connection, which is a new one, so they are still refused until the renewal, with the expiry as the cause.

**Tests.** `test_a_first_list_spares_a_transaction_whose_gateways_certificate_has_expired`, which now meets a really expired certificate instead of a patched probe, and the two tests after it.
