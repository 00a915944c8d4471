# Python's `next_batch` returned nothing at once inside a large commit

**Found by** a tester, a model. A commit of 1 MiB gave 63 empty batches in 0.1 s, where the docstring promises one only after about half a second. A loop that stops at an empty batch stopped early.

**Cause.** Each call took in one message, and a message holds 16 KiB.

**Fix.** While a commit has arrived in part, the call reads on for up to half a second. TypeScript has no such call, and Rust does not read the gateway's messages.

**Cost.** None.

**Why the tests missed it.** They read large commits by iterating, which waits for a whole one.

**Test.** `test_a_batch_waits_for_the_rest_of_a_large_commit`.
