# A missing file stopped the cluster, or the node

**Found by** an independent check of the operator's tools, in two ways.

| The last store lacked | What happened | Cause |
|---|---|---|
| A value file | No shard served after a repair, and `status` advised restoring a backup | Opening a store measured each value file, and failed at a missing one |
| A table of verdicts | Its node exited one history window later | Deleting the expired table took "not found" for a failed write |

**Fix.** A missing value file counts as empty, so only its rows fail. Deleting or reusing a file that is already gone is no error. So that a sound peer still rebuilds such a store at once, the first look of compaction fails it,
as it does for a missing table.

**Tests.** `a_missing_value_file_costs_only_its_rows_and_can_be_collected` and `a_missing_table_that_expires_does_not_stop_the_node`.

**The same while the node runs.** A check of that fix deleted the value file that was being filled, and the node exited. That now fails only the store, as damage, and a spare file that has gone is passed over.
The test is `a_value_file_that_is_lost_while_it_is_being_filled_fails_only_its_store`. The spare files have none.

**Cost.** None without damage.
