# Go and Java lose a lease in a cut that it should outlast

**Found by** an independent tester (a model), on real processes of 0.5.0.

A transaction had a lease of 90 s, on a client with the default. It was rolled back in a cut of 30 s.
A JVM whose temporary folder was mounted `noexec` lost a lease of 20 s in a cut of 16 s, and had given no warning.

**Cause.** Both clients cap TCP's backoff by the client's default lease, and Linux gives up after 15 tries. Java sets the cap through Netty's native library, and falls back to a plain socket if that does not load.

**Fix.** The cap is 1 s. Once six probes have gone unanswered it is an eighth of the connection's longest lease, as at the gateway. Raising it for every long lease was rejected: one open snapshot would slow all calls' recovery from a cut.

Java cannot set the cap without native code. So a lease no longer depends on it: [a detour](../detours-in-go-and-java.md) renews it until TCP resends. Without the library a *call* still needs a timeout of twice the cut, which java.md says.

**Tests.** `neighbours.tcp_outlasts_a_lease_that_is_longer_than_the_clients`, and `leases.a_lease_outlasts_a_stuck_connection_unless_its_transaction_was_given_up`, which `java/check` also runs without the library.
