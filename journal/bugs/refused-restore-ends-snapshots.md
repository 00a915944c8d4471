# A refused restore ends the snapshots from during its check

This is open, and no fix was built.

**Found by** an independent tester, a model. A restore into an empty cluster was [refused for an application's lock](restore-replaces-a-sale.md). Snapshots that were taken while it checked its backup then failed as `too_old`.

**Cause,** by reading. It closes the shards before it looks for locks, and the time that they refuse dates from the command's start. The refusal ends that time, and does not take it back.

**Test.** `a_refused_restore_ends_no_snapshot` is expected to fail.
