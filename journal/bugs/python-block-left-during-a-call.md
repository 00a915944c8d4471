# A Python block failed, and then committed or kept its locks

**Found by** an independent tester, a model. An asyncio block ended while a shielded commit, or another task's read, was under way. It raised `Invalid`. The first then committed, and the second went on renewing its lease. Threads did the same.

**Cause.** During another call, `commit()` only raised.

**Fix.** As in TypeScript, commits take turns, so the block waits for one that is under way and gives its result. A commit during any other call fails like every other failed commit, and so ends the transaction.

**Why the tests missed it.** Only TypeScript's own tests left a block during a call.

**Tests.** `a_block_that_ends_during_its_commit_waits_for_it` and `a_block_that_ends_during_a_call_commits_nothing_and_keeps_nothing`.

**Cost.** A `commit()` that overlapped another call can no longer be tried again.
