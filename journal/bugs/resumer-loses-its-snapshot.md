# A resumer was told `too_old` of a hold that was alive

**Found by** an independent check that ran `abandon-range` under load, in 5 runs of 8.

**Cause.** That command drops its shard's history, and so the snapshot of each resumer that is open just then. Its read or commit failed as `too_old`.
To a webhook that means that the hold ended long ago. It would find no order, and refund a hold that could still commit.

**Fix.** Such a call fails as `unavailable`, so the webhook is repeated and gets a new snapshot. A resume or rollback still says `too_old`, since there it is the verdict that has gone.
The simulator and `chaos` still judge the new error as a lost snapshot.

**Test.** `a_resumer_that_loses_its_snapshot_is_not_told_that_its_hold_is_too_old`
