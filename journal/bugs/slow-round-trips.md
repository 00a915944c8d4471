# With round trips of over 2 s nobody got a lock

**Found by** an independent check of the core. On a lease of 30 s, with round trips of 2.4 s, a first `lock`, `detach` and `resume` always failed as unavailable. The failed `detach` lost the seat.

**Cause.** A leader refused a reading of the lease clock that was older than two heartbeat intervals, and an interval is 1 s at most. A reading is always one round trip old.

**Fix.** A reading may be one interval and a fifth of the lease old, which is the round trip that P5 allows. For leases of up to 5 s that is as before. A lease, or a `ttl`, still counts from at most one interval after the reading,
so a zombie gains nothing. A detach echoes a reading from after it was called, so it keeps all of its `ttl` from the call.

Two other things rested on those 2 s, and two more failed on such a link.

| What | Now |
|---|---|
| A verdict is kept for 2.5 s at least, so that a late request cannot open its transaction again | An older request opens a record only if the leader's samples of `max_read_ts` show that no verdict since its reading has been collected. Otherwise it is stale |
| The coordinator took an opening to count from at most one interval before it was sent | From a fifth of the lease before |
| A renewal that was answered late proved nothing, so `lease_lost()` became true of a lease that was kept | It proves as much less as it was late |
| `connect` gave an address up after one dial of 2 s | It dials again until the client's timeout |

[Remembered refusals](copy-of-a-refused-lock.md) no longer depend on the bound.

**Rejected.** Keeping every verdict for the 121 s of the longest lease: a new leader would hold all history back for that long.

**Tests.** `a_long_lease_allows_slow_round_trips`, the stories `p5_a_long_lease_allows_slow_round_trips` and `p6_a_slow_first_lock_buys_no_time`, `a_slow_request_opens_a_record_only_if_no_verdict_of_its_own_can_have_been_collected`,
`slow_answers_prove_a_lease_for_no_longer_than_the_shard_counts_it` and `the_first_contact_waits_for_a_slow_link`.

**Cost.** `connect` to addresses that are all silent fails after its timeout, not after 2 s. Until its first renewal a lease of over 5 s is proven for four fifths of its length. `max_hold` counts from the first request's arrival,
which can now be later. It is on the checkout's path, and was not timed.

**Limits.** A lease must be five round trips long, as P5 says. A connection must be made within 10 s, which is two round trips, or three with TLS. A client's first call can take as long again, so such a link needs a longer `timeout`.
