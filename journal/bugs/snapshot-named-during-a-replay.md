# A snapshot that was named during a replay was listed as kept

**Found by** an independent tester, which is a model.

**How it showed.** `leasehold snapshot NAME` succeeded while a continuous backup was restored. Afterwards `snapshots` gave it its full time, and reads of it rightly failed as `too_old`.

**Cause.** A shard [told the meta group](dead-names-listed.md) only of the snapshots that its retention had lost.

**Fix.** It also tells of those from during any restore into an empty cluster, with its next report. A restore's span now begins just after its own snapshot, which so stays listed as kept. It needs format 7, as the refusals do.

**Cost.** A restore that has begun again takes its snapshot inside that span, so its name is listed as lost. The restore can still use it.

**Why the tests missed it.** They read such a snapshot, and did not list it.

**Test.** `a_snapshot_that_is_named_during_a_replay_is_not_listed_as_kept`.
