# `restore --shard` brings back a row that is deleted while it runs (open)

**Found by** an independent tester, a model. During the restore Bob bought a seat, and a refund deleted its row. The restore then wrote Ann's row from the backup.

**Cause.** It leaves the keys that the shard had at its start, and writes any other that a lock finds absent. A lock does not say whether a row was deleted or never there. The outcome is that of a delete just before the restore, which the runbook warns of.

**No fix has been tried.** The restore could follow the feed from its start, but the feed needs every shard, and another may be lost too. Or a lock could ask for a row with no version since a timestamp, which takes a new format.

**Test.** `a_restore_of_missing_rows_leaves_out_a_row_that_is_deleted_meanwhile` is expected to fail.
