# A cancelled first call hides free seats from its transaction's next call

**Open. Found by** an independent tester (a model), on real processes with no fault.

**How it showed.** In Rust, a transaction's first lock call was dropped within 3 ms. Its next call, `skip_locked` of the same three seats, got only one or two of them in about 1% of tries.

**Cause.** A first call that fails takes its identity with it, and nobody waits for that rollback. The next call has a new identity. If it reaches a shard before the old primary has the verdict, it takes the old locks for a rival's. The test shows that. The tester's runs were not traced.

**[Tried](../patches/wait-for-a-cancelled-calls-rollback.patch).** A first call that does not wait for locks waited up to 0.25 s for the answer to that rollback. It cured the test, and all stories passed. But no transaction owns that call, so it had to poll, and `coordinator/tests/costs.rs`, whose clock stands still, hung.
The next call should send the rollback again as its own, and wait for that answer. That has not been built.

**Test.** `a_cancelled_call_hides_no_seat_from_the_next` is expected to fail.
