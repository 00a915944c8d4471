# A commit deadlocked with a single lock call

**Found by** an independent check of the fixes for deadlocks. Checkouts locked an order row that nobody wanted, added to three counters and committed, while another client locked those three in one call.
191 and 187 of 600 commits failed as `Deadlock`, and none without the order row. Writes without a lock did the same.

**Cause.** A commit of a transaction that has an identity kept its prewrites on higher shards while it waited at a lower one.

**Fix.** If the keys that it lacks are in more than one request, it locks them in order first, as a lock call would. With one request it holds nothing new while it waits.

**Rejected.** Giving prewrites back once one is refused would cost nothing when nobody is in the way. But the refused request may be the commit itself, a copy of which can still succeed, and it needs those prewrites.

**Test.** The story `a_commit_after_a_lock_that_nobody_wants_does_not_deadlock_with_a_single_call`.

**Cost.** One more durable round for such a commit, unless its new locks are votes and save the prewrites. A checkout that locks a seat, writes an order without a lock and adds to a counter takes three rounds, not two, if
those are on three shards. Locking the order with the seat avoids that. The story `a_counter_adds_no_round_to_a_checkout` has both.

**The fix was incomplete.** A later independent check of the core had a Python block write 3,000 rows of one shard, and it failed as `Deadlock` 5 times of 5 beside one single lock call. A commit or a detach with an identity waited as one
that holds rows from an earlier call, even if it had only a token, and such a waiter may be a victim. Now it does so only if it does hold some. `a_large_commit_that_holds_nothing_does_not_deadlock_with_a_single_call` shows it.
