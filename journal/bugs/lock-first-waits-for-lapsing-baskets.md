# `lock_first` waited for others' lapsing baskets while the meta group is down

**Found by** an independent tester (a model), on real processes of 0.5.0.

Published baskets lapsed at 20 a second. An open transaction's `lock_first` over the show's seats failed as `unavailable` after 10 s, although its first group was free all along.

**Cause.** The whole call was parked while any offered key awaited the deletion of a published row (`shard/src/actions/publish.rs`). Each deletion waits 0.2 s for the silent meta group, so there always was one.

**Fix.** A call that chooses waits only for deletions that fell due until 0.25 s after it came, and passes over the keys of later ones. Those were held during the call, so the answer is true.
Passing over all of them would hide a seat whose release had been acknowledged before the call began.

**Test.** `a_lock_first_does_not_wait_for_baskets_that_lapse_while_the_meta_group_is_down`.
