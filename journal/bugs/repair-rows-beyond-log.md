# A learner kept rows whose entries a repair gave up

**Found by** reading the fix that lets [a learner's log count](repair-members.md).

**How it showed.** Only in a test. A learner had just installed its snapshot when two voters lost their disks, and the third voter had been down since the snapshot began. After the
repair the learner had three rows that the voter lacked, so a read depended on which of them led.

**Cause.** A snapshot's rows were read out while writes went on, and could have later ones than its checkpoint. Replaying the log makes that right, but the repair gave that log up.
The real store read its verdicts last, so it had those of the whole transfer's commits without their rows.

**Fix.** A store reads out the tables that it had when it was asked.

Rebuilding every follower after a repair was weighed on paper. It would leave one copy of the rows for as long as that takes.

**Tests.** `a_learners_snapshot_has_no_rows_that_an_unsafe_recovery_gives_up` and `a_copy_made_during_writes_and_merges_is_exact_before_and_after_the_replay`.

**Cost.** A sender keeps replaced tables of verdicts, and value files, until the transfer ends.

**The same after a restart.** A leader that had yet to replay its log had later rows in its store than at its checkpoint, and sent them. It could not wait for its replay, since it
did not know those entries to be committed, and might need that very receiver to commit them.

A store has rows only of [entries that are committed and in its log](rows-ahead-of-the-log.md), so its manifest now names such an entry that covers them all. A restarted replica whose log has that entry, in that term, takes it as
committed, and sends no snapshot until it has replayed so far. The term is needed because a log that has lost its end may have an older entry at that index. Sending the log's tail with the snapshot was the other idea, and was not built.

The test is `a_copy_from_a_leader_that_has_yet_to_replay_has_no_rows_that_a_second_unsafe_recovery_gives_up`. A folder of an earlier release has no such entry until its first flush.
