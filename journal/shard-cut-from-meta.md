# A shard that is cut off from the meta group serves no new read (open)

**Found by** an independent tester's recorded run. Both groups had a majority, and the client reached both. `get` and `put` failed as unavailable until the cut healed. No answer was wrong.

**Cause,** by reading. A read without a timestamp waits for its shard's own call to the oracle. The client never fetches one instead.

**No fix was tried.**

**Test.** `a_shard_that_is_cut_off_from_the_meta_group_serves_a_client_that_reaches_both` is expected to fail.
