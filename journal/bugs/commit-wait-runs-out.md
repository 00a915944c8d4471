# A commit whose wait had run out failed as `Locked`

**Found by** an independent check of the clients, with a `lock_wait` of 40 ms.

**Cause.** A commit that met a holder locked with what was left of its wait. If nothing was left, that was taken for a call that had not asked to wait.

**Fix.** Such a commit keeps a wait of 1 µs, and so fails as `LockTimeout`. It costs nothing.

**Test.** The story `a_commit_whose_wait_runs_out_before_it_meets_the_holder_times_out`.
