# A last follower that keeps restarting kept a dead holder's lock

**Found** by an independent tester (a model), on real processes, in the first form of [batched notes](../one-batch-of-notes.md). It was never released.
One node was down, and the other follower was killed and started every 2.4 s. Writes committed, but the lock had not come free after 36 s.

**Cause.** A follower that had just restarted stopped the long grace from counting, although the leader had run throughout. So each gap earned a new grace.

**Fix.** A leader's own moments always count. The same scene frees the lock within 9 s, as it did before the batches. Test: `a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_restarting`.
