# A consumer that came early passed for the cluster's own

**Found by** an independent tester (a model), on real processes.

**How it showed.** An outbox began on a shared cluster before its shop was [restored there](consumer-after-a-prefix-restore.md) with `--prefix`. It had handled no commit, and should have failed as `too_old`. In three cases it went on, and so skipped the old cluster's last commits.

| Case | Cause | Fix |
|---|---|---|
| It had been restarted from its watch's cursor | A quiet stretch past the name's first place was taken for a commit. But one also begins where a run does | The meta group records the furthest place at which a run began before the first commit. Only a stretch past that shows one |
| It had acknowledged its watch's own cursor in Rust. This one came to light while fixing the first | `acknowledge` reported any cursor as a commit's | It does not while the watch has had none |
| 0.5.0 led the meta group during the restore | A new leader judged later, when the restored rows had become the name's commits | A restore of another cluster's backup waits for `finalize` |

To count only commits from before the restore would also have cured the last. But a bookmark shows only the last commit, so an upgrade would have lost every busy name of a cluster that 0.5.0 had restored a prefix into.

**Cost.** The record is a field of format 9. Until a name has it, its last opening stands in, so a name of the cluster's own that has had no commit since is lost at such a restore.

**Tests.** `a_run_that_begins_past_its_bookmark_shows_no_commit_and_hides_none`, `a_consumer_that_came_to_the_new_cluster_before_the_restore_is_told_too`, the one after it, and `until_finalize_only_a_part_of_the_clusters_own_backup_is_restored`.

## Open

A name that has handled the rows of a restore by 0.5.0 can still pass, for the reason above. `a_name_that_has_handled_only_the_rows_of_a_restore_by_0_5_0_is_lost` is expected to fail.
