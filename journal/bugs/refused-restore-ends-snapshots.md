# A refused restore ends the snapshots from during its check

**Found by** an independent tester, a model. A restore into an empty cluster was [refused for an application's lock](restore-replaces-a-sale.md). Snapshots that were taken while it checked its backup then failed as `too_old`.

**Cause.** It closed the shards before it looked for locks, and the time that they refuse dates from the command's start. The refusal ended that time, and did not take it back.

**Fix.** It also looks for locks before it closes anything. If one arrives between the two looks, the refusal ends that time at its own start, so it covers no snapshot.

**Cost.** One more listing of locks.

**Test.** `a_restore_that_is_refused_ends_no_snapshot`.
