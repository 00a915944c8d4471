# A repeated `restore --shard` undid deletions once its snapshot was lost

**Found by** an independent tester, which is a model.

**How it showed.** The restore was interrupted, and an application deleted a restored row. Then a disk was nearly full, or another shard gave up a range. The repeat brought the row back, with no note.

**Cause.** The repeat took a name whose snapshot had been given up for no name, and so for a first run.

**Fix.** It is refused until the operator drops the name. Another shard's `abandon-range` [no longer ends the snapshot](dead-names-listed.md). After its `abandon-shard`, the sound shard refuses to say what has changed since the snapshot. The test first expected that repeat to succeed. It fails, and its error now says to drop the name.

**Cost.** One more step after a nearly full disk. The deletions are then undone all the same, since the cluster may have collected them.

**Why the tests missed it.** None lost the snapshot between two runs.

**Tests.** `a_restore_of_a_shard_is_not_repeated_unasked_once_its_snapshot_is_given_up` and `a_repeat_undoes_no_deletion_although_another_shard_was_given_up`.

## The shard's own second loss

That fix left one case: if the shard itself had lost rows again, the repeat counted as a first run, unasked. So giving up one damaged row brought back deleted rows all over the shard.
Now any name whose snapshot the shard cannot read has the repeat refused. `a_repeat_undoes_no_deletion_unasked_although_its_shard_has_lost_rows_again` shows it.

Keeping the deletions through the loss was not built. An unsafe recovery or `abandon-shard` may have lost the deletions themselves, so the refusal is needed anyway.
