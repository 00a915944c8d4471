# A follower relied on a base that was not on disk

**Found by** an independent check of the operator's tools, which copied a backup's folder, followed the copy, cut the power and found its `base` cut short.

**Cause.** A follower synced `changes` and `manifest`, which it writes, but not a `base` that it found.

**Fix.** It syncs that after checking it, and before it says that it follows. That is one sync at each start.

**Test.** `a_follower_syncs_the_base_that_it_finds_before_it_says_that_it_follows`.
