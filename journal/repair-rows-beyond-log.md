# A learner kept rows whose entries a repair gave up

**Found by** reading the fix that lets [a learner's log count](repair-members.md).

**How it showed.** Only in a test. A learner had just installed its snapshot when two voters lost their disks, and the third voter had been down since the snapshot began. After the
repair the learner had three rows that the voter lacked, so a read depended on which of them led.

**Cause.** A snapshot's rows were read out while writes went on, and could have later ones than its checkpoint. Replaying the log makes that right, but the repair gave that log up.
The real store read its verdicts last, so it had those of the whole transfer's commits without their rows.

**Fix.** A store reads out the tables that it had when it was asked.

Rebuilding every follower after a repair was weighed on paper. It would leave one copy of the rows for as long as that takes.

**Tests.** `a_learners_snapshot_has_no_rows_that_a_repair_gives_up` and `a_copy_made_during_writes_and_merges_is_exact_before_and_after_the_replay`.

**Cost.** A sender keeps replaced tables of verdicts, and value files, until the transfer ends.

**Still open.** A leader that has restarted, and has yet to replay its log, has later rows in its store than at its checkpoint, and sends them. The receiver keeps them without their entries if the
sender's disk and the third are lost before it has the log, and it is then repaired. It may show part of a transaction, or the rows of one that it rolls back. The sender cannot wait for its replay, since it may
need that receiver for a majority. The cure would be to send the log's tail with the snapshot, which has not been tried.
`a_copy_from_a_leader_that_has_yet_to_replay_has_no_rows_that_a_second_repair_gives_up` is expected to fail.
