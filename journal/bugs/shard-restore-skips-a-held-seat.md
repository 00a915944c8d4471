# `restore --shard` left out a sold seat that was in a basket

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** An unsafe recovery loses five sales. Buyers put those seats into baskets that publish "held". The restore exits with 0, the baskets lapse, and the five sold seats are free. A repeat says that it had ended.

**Cause.** The restore took a published row for an application's in three places: in the list of rows that the shard already has, in a read of the keys that were locked, and in its search for deletions since its start.

**Fix.** The first two are now decided by a lock that expects no row, for which a published one is absent. For the third, the deletion of a published row [names the key's last real write](../withdrawals.md).

**Cost.** A lost row that is in a basket waits for it, and after a minute the restore fails and names the row. `--shard` without `--overwrite` needs format 9. The rest is in the design's entry.

**Why the tests missed it.** No test had a basket beside a restore, and `chaos` left published keys out of its comparison.

**Tests.** `to_a_shards_restore_a_published_row_is_no_applications_write`. Every seed judges each withdrawal, and `chaos` compares the restored published rows with the feed. The planted bug `withdrawal_passes_for_a_write`.
