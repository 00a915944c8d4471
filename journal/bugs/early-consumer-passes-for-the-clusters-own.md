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

A name that has handled the rows of a restore by 0.5.0 can still pass, for the reason above. Take two names that opened at one time before the restore, of which only the second had a commit before it, and that have both handled a commit since. The first has skipped the old cluster's last commits, and the second nothing.
0.5.0 leaves the same bookmark for both, and the history between may have been collected. So no rule can tell them apart.

To refuse both would end, at the upgrade, consumers that are in order, and send them to a snapshot past commits that they still have to handle. It would give the first nothing back. `a_name_that_has_handled_only_the_rows_of_a_restore_by_0_5_0_is_lost` is expected to fail.
