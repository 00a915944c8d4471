# `status` said healthy while a split was stuck, or new locks were refused

**Found by** an independent tester, which is a model, beside [a split that never ended](split-never-ends.md) and [one that multiplied holds](split-multiplies-holds.md).

**Cause.** No node reported either. A split was listed, but not its age, and a refusal only raised a counter.

**Fix.** The meta leader reports for how long it has known of the split, and from 30 s on that is a problem. A shard's leader reports a refusal for lack of lock memory for 10 s.

Whether a lock would be refused depends on who asks, so `status` goes by real refusals and not by the free memory.

**Cost.** Both figures need format 7. One client that exceeds its share makes the cluster unhealthy for as long as it keeps asking. A new meta leader counts the 30 s anew.

**Why the tests missed it.** No test ran `status` in either state.

**Tests.** `status_is_not_healthy_while_new_locks_are_refused` and `the_meta_leader_says_for_how_long_a_split_has_been_under_way`.
