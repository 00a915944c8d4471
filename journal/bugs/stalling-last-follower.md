# A dead holder's lock stayed beside an only follower that stalls

**Found by** an independent tester (a model), on real processes of 0.5.0.

One node was down, and the other follower stopped for 1.1 s in every 1.25 s. Commits took at most 1.11 s, but handoffs took 10 to 13 s, and up to 18 s with longer stalls. It fits [the fleet's handoff](../fleet-8.md) of over 20 s.

**Cause.** A leader that awaits its last follower gets no tick. Each gap of 1 s then earned the grace of an outage anew. In a quiet cluster the leader also resigned at each stall, and each election began a grace.

**Fix.** The leader stays in office whoever else it hears. From format 9 the grace ends once that follower [has said that its notes are in](../one-batch-of-notes.md).
And a leader that has only waited takes no time to read its sockets, so the rollback can commit before the follower's next stall.

**Tests.** `a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_stalling` and `long_stalls_of_a_last_follower_earn_no_grace_once_it_has_sent_its_notes`.
