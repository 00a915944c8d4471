# `restore --shard` brought back a row that was deleted while it ran

**Found by** an independent tester, a model. During the restore Bob bought a seat, and a refund deleted its row. The restore then wrote Ann's row from the backup.

**Cause.** It left the keys that the shard had at its start, and wrote any other that a lock found absent. A lock does not say whether a row was deleted or never there.

**Fix.** With a batch's locks held, it asks the shard which of those keys have had a commit since the restore's start, as a serializable transaction does. Its snapshot keeps the deletions from being collected, and a repeat of the same moment finds that under a name. It needs no new format.
Following the feed was not chosen, since that needs every shard, and another may be lost too.

**Cost.** One more call for each 512 rows, and one for each deleted row. Until the restore ends, or has been left for a week, the cluster keeps the version that each changed row had at its start. If the name has gone, a repeat counts as a new restore.

**Why the tests missed it.** The model drew only puts beside this mode. It now draws deletes too.

**Tests.** `a_restore_of_missing_rows_leaves_out_a_row_that_is_deleted_meanwhile`, and the next.
