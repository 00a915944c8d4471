# Named snapshots were listed as kept after an unsafe recovery had ended them

**Found by** the work on [snapshots of the past](../snapshots-of-the-past.md), which left it open.

**How it showed.** After `accept-risk`, `leasehold snapshots` gave a name its full time, and every read on the recovered shard failed as `too_old`. The same timestamp could be given another name.

**Cause.** A recovered shard gives up its history. It left such snapshots out of what the meta group told it to keep, and did not say so.

**Fix.** A shard answers with the snapshots that it can no longer read, whatever the reason. The meta group lists their names as lost, and the other shards go on keeping them. The answer needs format 7.

**Failed attempt.** The first fix gave such a snapshot up everywhere. A tester showed that giving up one row then destroyed every name on all the sound shards, which was worse than the bug.

**What is left.** Each leader of the meta group has to be told, and a new name for such a snapshot is accepted before it is listed as lost. The list learns of it with the shard's next report, and no sooner than 6 s after an election in the meta group.

**Why the tests missed it.** The seeds judge reads, which rightly failed, and not the list.

**Test.** `a_snapshot_that_an_unsafe_recovery_has_ended_is_not_listed_as_kept`, which was expected to fail.
