# New nodes did not let 0.5.0 finish its restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** `finalize` said to finish an interrupted restore with 0.5.0's command. With another cluster's backup, that always failed as `too_old`.

**Cause.** 0.5.0's repeat opens its first run's snapshot by the bare timestamp, and a restored cluster [vouches for none](old-timestamp-passes.md) any more.

**Fix.** Until `finalize`, the meta group vouches for the timestamp of a restore's own snapshot.

**Test.** `until_finalize_0_5_0_can_go_on_with_its_restore_of_another_clusters_backup`. No test had followed that advice.
