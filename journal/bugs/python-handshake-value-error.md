# Python raised a bare `ValueError` while it checked a gateway's certificate

**How it showed.** Once, just after a revocation, as "handshake not done yet".

**Cause.** `ssl` raises that when asked for the peer's certificate after the connection has failed. A probe asks just after its handshake, and the failure can come first.

**Fix.** The probe goes on to its read, which raises the real cause, and trusts no certificate.

**Test.** `test_a_connection_that_fails_as_its_handshake_ends_is_unavailable`, whose server sends a bad record behind its handshake. It raised the same error from the same line. A real gateway's refusal did not cause it in 240 tries, so what came first that one time is not known.
