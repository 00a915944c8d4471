# `lock_wait_seconds` left out the longest waits

**Found by** an independent tester, which is a model. Ten writers each waited 2 s and timed out, and the histogram stayed empty. 0.4.0 has it too.

**Cause.** A wait was timed at its last reply, and a request that its coordinator takes back gets none. A wait of over 60 s was forgotten.

**Fix.** A wait also ends when its transaction's next lock, release or rollback reaches that shard. One that has lasted for 60 s is counted then, in the last bucket, so the sum has no more of it. The wait of a client that has gone is not counted.

**Cost.** One lookup in a table of the waiters for each of those calls.

**Test.** `a_lock_wait_that_times_out_is_in_the_histogram`, seen to fail without the fix. The 60 s case has no test.
