# `lock_first` waits for others' lapsing baskets while the meta group is down

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Published baskets lapsed at 20 a second. An open transaction's `lock_first` over the show's seats failed as `unavailable` after 10 s, although its first group was free all along.

**Cause.** Only read. The whole call is parked while any offered key awaits the deletion of a published row (`shard/src/actions/publish.rs`). Each deletion waits 0.2 s for the silent meta group, so there always is one.

**A possible fix.** A call that chooses should wait once, and then pass such keys over.

**Test.** `a_lock_first_does_not_wait_for_baskets_that_lapse_while_the_meta_group_is_down`.
