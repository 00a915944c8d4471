# A cancelled first lock stayed for its lease

**Found by** the simulator, at `echoing` seed 95021460.

**Cause.** The transaction's snapshot was below the safe point. Its rollback overtook its first lock request, was told "too old", and left no verdict. So the lock was granted.

**Fix.** The primary notes such a transaction as withdrawn, as other shards do after a rollback. It still makes up no verdict.

**Test.** The story `a_first_lock_that_its_too_old_rollback_overtakes_is_not_granted`.

**Cost.** None.
