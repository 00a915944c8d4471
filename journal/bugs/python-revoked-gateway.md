# Python trusted a gateway whose certificate was revoked

**Found by** reading: the manual admitted it.

**Cause.** `grpcio` 1.86 has no argument for a list of revoked certificates, and does not show a client its peer's certificate. Its core can read such lists, but Python cannot reach that.

**Fix.** With a `revoked.pem`, the client fetches the certificate of each of a gateway's IP addresses with `ssl`, and checks it. gRPC then gets the certificates that passed as its only roots, so
the check binds its own connection. It is repeated whenever gRPC has no connection, which takes up a renewed certificate. If a load balancer sends gRPC to a gateway that has not been seen, it is repeated with more dials.

`cryptography` reads the list. `ssl`'s own check refuses an authority that has no list, which happens during a change of authority.

**Tests.** `test_a_gateway_whose_certificate_is_revoked_is_refused`, `test_a_revoked_gateway_is_refused_though_an_honest_one_was_checked` and
`test_a_list_shuts_out_neither_a_renewed_certificate_nor_several_behind_one_address`.

**Cost.** A dependency, and with a list one more handshake for each address at each connection. Behind a load balancer with many different certificates, a first call may fail as transient.

## The first list loaded a library

A tester, which is a model, once saw two clients stall for 2 s near their first list on saturated cores, and one lose a lease. It did not repeat, so the cause is not known.
One suspect is gone: `cryptography` was imported at that moment, on the loop that keeps the leases. That takes 40 ms of processor time, which `import leasehold` now pays.
`test_a_first_list_loads_no_library_on_the_loop_that_keeps_leases` failed before.
