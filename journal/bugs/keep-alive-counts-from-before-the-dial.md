# After a slow dial, a good lease looked lost for a second

**Found by** `leases.a_lease_does_not_count_from_before_a_slow_dial`, which failed once for TypeScript on a very busy machine.

**Cause.** A transaction's first message waits for the connection, but that of the keep-alive session did not. The session's first report counts from that message, so it replaced a good report with one that had run out. Python had the same code.

**Fix.** That message waits too.

**Cost.** None.

**Why the tests missed it.** The case looked once, and usually before that report.

**Test.** The same case, which now looks for half a second. It still depends on which report comes first.
