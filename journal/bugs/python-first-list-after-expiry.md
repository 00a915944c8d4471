# After a certificate has expired, Python's first revocation list ends open transactions

**Found by** an independent tester (a model). The gateway's certificate had expired, which refuses only new connections. A running client then got its first `revoked.pem`, which named nobody involved.
Its open transactions failed, and so did later calls until the renewal. An expired client certificate did the same. This is open, and no fix was built.

**Cause,** by reading. gRPC does not show its peer's certificate, so [probes on new connections](python-tls-probe-in-cuts.md) judge the old one. They fail on the expiry, which counts as not cleared.

**What a fix needs.** A probe that overlooks only the dates, and clears the open connection without letting gRPC trust that certificate for a new one.

**Test.** `test_a_first_list_spares_a_transaction_whose_gateways_certificate_has_expired[True]` is expected to fail. It has the probe's handshake fail as on an expiry, and waits for no real one.
