# Two single calls were told that they had deadlocked

**Found by** an independent check of the core, with no fault. Four buyers each locked an order of their own, and then the same two rows on two shards in one call. About 70 of 1,200 calls failed as `Deadlock`.

**Cause.** A call that waits gives back what it has on higher shards, so searches skip those locks. For a transaction with earlier locks they followed all, since they could not tell which call had taken one.

**Fix.** A waiting request says up to which sequence number its locks are from earlier calls, and a search carries the number of the lock that it has met.

**Test.** The story `two_single_calls_do_not_deadlock_after_locks_that_nobody_wants`.

**Cost.** A few bytes in a waiting request and in a probe.
