# Serializable buyers oversold a counter

**Found by** an independent tester, a model, on 0.4.0 with no fault. Eight buyers each read a counter, and under a limit wrote a ticket and added 1. In 24 of 200 shows two had committed on the same count.

**Cause.** The check compared only the counter's newest version with the start timestamp. On another shard than its primary, a transaction's own prewritten delta has a floor, and no commit at or above that becomes a version. So a rival that committed between the prewrite and the check had neither a version nor a share.

**Fix.** The check asks `Counter::last_commit`, which includes the deltas that wait. The leader decides this, so it needs no format.

The other judges of a counter were read for the same mistake. Reads and `lock_if` wait for the floors, and a lock or a write needs all other shares gone, so each finds it folded.

**Cost.** None.

**Why the tests missed it.** The simulator's serializable transactions wrote one row, so their counter was always on their primary. The checker of `chaos` left counters out of the serial order.

**Test.** The story `a_serializable_commit_sees_a_delta_that_waits_behind_its_own`, and the planted bug `verify_misses_an_unfolded_delta`.
