# `abandon-range` denied a range that `status` listed

**Found by** an independent tester, a model, in 9 of 3,103 dry runs.

**Cause.** A leader asks its peers again from time to time, and meanwhile lists no range as lost. The command looked once.

**Fix.** It waits up to 10 s while the leader has holes that it has not judged.

**Cost.** The command takes that long beside a large mend.

**Test.** `abandon_range_waits_until_the_leader_has_asked_its_peers`, in which a dead peer makes the asking take 3 s. The earlier tests ran the command only after a scrub had ended.
