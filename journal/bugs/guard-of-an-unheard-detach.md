# A guard key was granted without its last holder's commit

**Found by** an independent tester, a model, on 0.4.0. A resumer locked a guard key and detached, and its gateway was cut off. The webhook committed. An older transaction was then granted the guard, and did not see the ticket.

**Cause.** The guard's shard heard of the hold's commit before the resumer's verdict. It finished the hold without the guard, and forgot that the two were kin. The late verdict then cleared the lock as any rollback does, so no commit was noted for it.

**Fix.** A hold's commit proves that a resumer which has prepared to detach has ended. The leader first ends that resumer with the stand-in verdict that it also uses for a collected one. That leaves the hold the resumer's keys, and takes none away. Both changes exist in format 6.

Two other ways were considered. Noting the resumer's keys while the commit is applied needs a new format, and protects nobody before `finalize`. Waiting for the real verdict keeps all the hold's rows locked while two shards are cut apart.

**Cost.** If that detach had failed, or had unlocked a key, the key counts as held by the commit all the same. An older transaction that locks it moves its snapshot for nothing, or conflicts if it cannot move. The resumer's keys are cleared in one step, as they are bequeathed in one.

**Why the tests missed it.** Both checkers judged it, but no workload detached again, committed and locked within the half second in which a shard asks by itself.

**Test.** The story `a_guard_that_a_resumer_added_shows_the_holds_commit`, and the planted bug `hold_commits_without_an_unheard_detach`.
