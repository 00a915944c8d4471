# Python trusts a gateway whose certificate is revoked

**Open.** Found by reading: the manual admits it.

**Cause.** `grpcio` 1.86 has no argument for a list of revoked certificates, and does not show a client its peer's certificate. So whoever has a revoked gateway's key, and can take over its address, can pose as the gateway until that certificate expires or the authority is changed.

**Fixes considered,** neither of them built. A check with `ssl` on a separate connection proves nothing about gRPC's own. Doing TLS with `ssl` and relaying to gRPC would work, but sends every byte through Python.

**Test.** `test_a_gateway_whose_certificate_is_revoked_is_refused`, which is expected to fail.
