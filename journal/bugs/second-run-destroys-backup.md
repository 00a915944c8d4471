# Two runs of one backup both succeeded, and it could not be restored

**Found by** an independent tester, a model, on 0.4.0. One run stalled before its manifest, a second began anew in the same journal, and then both exited with 0.

**Cause.** The second took any manifest with the backup's id for its own, and had by then deleted the first one's parts. A reader went by the journal's last snapshot and not by the manifest's.

**Fix.** The manifest decides. A run whose manifest differs from the one that is there fails, unused parts are deleted only by the winner, and a reader stops at the entry that the manifest names. To let the later run replace the manifest would not do: if that run were killed, the first would have succeeded with nothing to restore.
A backup to a file now checks that the `.partial` which it has locked still has that name, since it could otherwise cut a finished file. Each base also pins its snapshot under an id of its own, so that neither an earlier run nor a copy of the backup unpins it. Those two come from reading. Their tests are `a_partial_file_is_not_taken_once_another_run_has_finished_it` and `a_copy_that_finishes_its_base_leaves_the_originals_snapshot_pinned`.

**Cost.** The loser's parts stay in the bucket.

**Why the tests missed it.** Their rival had another id.

**Test.** `of_two_runs_in_one_journal_the_one_with_the_manifest_counts_and_the_other_fails`.
