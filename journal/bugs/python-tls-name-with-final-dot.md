# Under TLS, Python refused a gateway whose name ends in a dot

**Found by** an independent tester, a model. Every call to `gw.shop.test.` failed with "Hostname mismatch". So did `a_b.wild.test` against `*.wild.test`.

**Cause.** The probe of a gateway's certificate uses Python's `ssl`, which matches names more strictly than gRPC. In 0.4.0 only clients with a `revoked.pem` probed. [A later fix](running-client-trusts-revoked-gateway.md) made all do so.

**Fix.** Without a list [there is no probe](python-tls-probe-in-cuts.md), so gRPC alone judges the name. The probe also leaves a final dot out. It costs nothing.

**Why the tests missed it.** They used only `localhost` and IP addresses.

**Tests.** `test_without_a_list_only_grpc_judges_the_name` and `test_the_check_of_certificates_takes_the_names_that_grpc_takes`.

**With a list,** a wildcard still did not match a label with an underscore. The probe now leaves the name to gRPC, which checks it on the real connection. `test_a_gateway_with_another_name_is_refused` shows that it does.
