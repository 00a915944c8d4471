# `restore --shard` brought back deleted rows outside the lost range

**Found by** a review of the known losses, which a model made.

**How it showed.** Ann's seat is refunded after the backup. An unrelated range of the shard is given up, and restored as the runbook says. The seat is Ann's again.

**Cause.** The restore wrote every row that the shard lacked. It never asked which ranges were lost.

**Fix.** The shard lists its ranges, and the restore writes only there. They go into [its record](../restore-record.md), since a shard forgets them when it is reopened, and a repeat may come after that. A first run is refused by a shard that has been reopened, or has given up only verdicts.

**What stays.** Inside a lost range, a deleted row cannot be told from a lost one. A shard that has never given up a range gets every absent row, which is how an operator brings back rows that were deleted by mistake.

**Tests.** `a_shards_restore_brings_back_no_row_outside_its_lost_range`, `a_shard_that_was_reopened_gets_its_lost_rows_or_none`, `a_shard_that_has_given_up_only_verdicts_gets_no_deleted_row_back`, and the planted bug `restore_ignores_lost_ranges`.
