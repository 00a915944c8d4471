# A commit deadlocks with a single lock call (open)

**Found by** an independent tester of the fixes for deadlocks. Checkouts locked an order row that nobody wanted, added to three counters and committed, while another client locked those three in one call.
191 and 187 of 600 commits failed as `Deadlock`, and none without the order row. Writes without a lock do the same.

**Cause.** A commit of a transaction that has an identity keeps its prewrites on higher shards while it waits at a lower one. The cycle is real, and is broken at once, and `run` repeats the loser. But two single calls should not form one.

**No fix was tried.** Such a commit would have to give those prewrites back and lock in order, as one without an identity does. Locking the rows before the commit avoids it.

**Test.** `a_commit_after_a_lock_that_nobody_wants_does_not_deadlock_with_a_single_call` is expected to fail.
