# Go and Java lose a lease in a cut that it should outlast

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

A transaction had a lease of 90 s, on a client with the default. It was rolled back in a cut of 30 s.
A JVM whose temporary folder was mounted `noexec` lost a lease of 20 s in a cut of 16 s, and had given no warning.

**Cause.** Only read. Both clients cap TCP's backoff by the client's default lease, and Linux gives up after 15 tries. Java sets the cap through Netty's native library, and falls back to a plain socket if that does not load.

**A possible fix.** Follow the longest lease on the connection, as the gateway does. Meanwhile set the lease on the client, and give Netty a folder with `-Dio.grpc.netty.shaded.io.netty.native.workdir`.

**Tests.** `TestTCPOutlastsATransactionsOwnLease` and `tcpIsToldToResendSoonAlthoughNothingCanRunFromTheTemporaryFolder`.
