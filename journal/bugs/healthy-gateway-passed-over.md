# Go and Java pass a healthy gateway over

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Two gateways were restarted in turn, 7 s apart, and a read failed at each restart but the first. A Go client that read once in 6 s, with a deadline that was too short for a dial, never connected.
Half of all new Java clients failed after 10 s if one of a name's two addresses was dead.

**Cause.** Only read. A connection keeps the time at which it was asked although that call was refused or cancelled, and later passes for silent (`pool.go` and `Pool.java`).
Java leaves a name's addresses to gRPC, which dials one at a time, for 30 s each.

**A possible fix.** Clear that time when a call fails. Resolve names in the client and stagger the dials, as Go does.

**Tests.** `known_issues.a_gateway_that_has_been_restarted_is_used_when_the_next_one_is`, for the first cause, and `aDeadAddressOfANameIsPassedOver`.
