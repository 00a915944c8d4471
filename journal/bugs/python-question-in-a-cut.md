# Python's `extend` and `outcome` fail in a cut that is shorter than their timeout

This is open, and no fix was built.

**Found by** an independent tester, a model. With the default timeout of 10 s, a cut of 7.5 s failed `extend`, `outcome` and `snapshots`. A `get` survived it, and so did TypeScript. 0.4.0 has it too.

**Cause.** `Gateways.ask` gives the last gateway all the time on one connection, and TCP's next try comes after the deadline.

**What a fix needs.** A question on a new connection beside the first. Giving the first up after 2 s would cut off answers that are only slow.

**Test.** `test_an_extension_gets_round_a_stuck_connection` is expected to fail.
