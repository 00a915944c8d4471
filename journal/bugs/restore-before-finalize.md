# A restore that began before `finalize` let rows read as absent

**Found by** reading, as a remainder of [the fix that closes the shards](unfinished-restore-shows-old-versions.md).

**How it showed.** An empty cluster had been upgraded from 0.4.0 and not finalized. During a restore into it, a sold seat read as absent, also after `finalize`.

**Cause.** Closing a shard needs format 7.

**Fix.** Such a restore is refused before it writes anything, and says to run `finalize`. One that 0.4.0 has begun may still be finished, since that ends its wrong answers. `finalize` is refused until then, or until its marker is deleted.
Having `finalize` close the shards was not chosen: it would stop a cluster whose operator had given that restore up long ago.

**Cost.** An empty cluster must be finalized before a restore. Restores among other rows are as before.

**Tests.** `a_restore_from_before_finalize_calls_no_row_absent` and `no_cluster_is_finalized_with_a_restore_of_an_earlier_release_which_this_one_does_not_go_on_with`.
