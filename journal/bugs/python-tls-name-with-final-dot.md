# Under TLS, Python refused a gateway whose name ends in a dot

**Found by** an independent tester, a model. Every call to `gw.shop.test.` failed with "Hostname mismatch". So did `a_b.wild.test` against `*.wild.test`.

**Cause.** The probe of a gateway's certificate uses Python's `ssl`, which matches names more strictly than gRPC. In 0.4.0 only clients with a `revoked.pem` probed. [A later fix](running-client-trusts-revoked-gateway.md) made all do so.

**Fix.** Without a list [there is no probe](python-tls-probe-in-cuts.md), so gRPC alone judges the name. The probe also leaves a final dot out. It costs nothing.

**Why the tests missed it.** They used only `localhost` and IP addresses.

**Tests.** `test_without_a_list_only_grpc_judges_the_name` and `test_the_check_of_certificates_takes_the_names_that_grpc_takes`.

**Still open.** With a list, a wildcard does not match a label with an underscore. That case of the second test is expected to fail.
