# With round trips of over 2 s nobody gets a lock

**Found by** an independent tester of the core. On a lease of 30 s, with round trips of 2.4 s, a first `lock`, `detach` and `resume` always failed as unavailable. The failed `detach` lost the seat.

**Cause.** A leader refuses a reading of the lease clock that is older than two heartbeat intervals, and an interval is 1 s at most. A reading is always one round trip old.

**Open.** No fix was tried. Those two intervals also bound how long a late copy of a request can open a record, which [remembered refusals](copy-of-a-refused-lock.md) rely on.

**Test.** `a_long_lease_allows_slow_round_trips` is expected to fail.
