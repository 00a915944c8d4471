# A dead holder's lock stays beside an only follower that stalls

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

One node was down, and the other follower stopped for 1.1 s in every 1.25 s. Commits took at most 1.11 s, but handoffs took 10 to 13 s, and up to 18 s with longer stalls. It fits [the fleet's handoff](../fleet-8.md) of over 20 s.

**Cause.** Only read. A leader that awaits its last follower gets no tick (`node/src/exec/mod.rs`). Each gap of 1 s then earns the grace of an outage anew (`shard/src/lease.rs`).

**A possible fix.** End the grace once that follower has passed on the heartbeats that it buffered.

**Test.** `a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_stalling`.
