# A detach could make a shard commit in the future

**Found by** reading every request that carries a timestamp.

**Cause.** A resumer's detach ends it with a rollback, whose floor is the request's start timestamp. The shard raised `max_read_ts` to that without checking that it was issued. Any certificate that
may write could so put the shard's later commits above the oracle, where new snapshots miss them. The check's list of requests ended in a catch-all.

**Fix.** A detach is checked like the others, and the list names every kind of request, so a new one does not compile until it has been thought of.

**Test.** `no_detach_from_the_future_hides_a_later_commit`.

**Cost.** None.
