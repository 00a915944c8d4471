# A repeated restore said "Restored", and the cluster lacked rows

**Found by** an independent tester, a model, on 0.5.0. 0.4.1 refused both repeats.

**How it shows.**

- A continuous backup is restored as a rehearsal. Twenty more sales reach it. The same command, run for the real move, exits with 0 and writes none of them.
- An unsafe recovery takes a shard back to before a restore that had ended. The repeat reports 200 rows, of which 48 are missing.

**Cause.** A repeat asked only whether the record's restore was of this backup. It took the recorded moment in place of the backup's end, and saw only the losses that leave given-up ranges.

**Fix.** A repeat is judged by what the command would bring today.

- Without `--until`, the backup must have no commit after the recorded moment. That goes for the repeat of an interrupted restore too, which had the same hole. Time alone may have passed.
- Each shard must never have lost anything, or must still read the snapshot from before the restore's first row.
- A backup that lacks rows needs `--incomplete` each time.

| Option | Why not |
|---|---|
| Bring the later commits | The shards may have served since, so it could undo sales |
| Record each shard's losses at the restore's end | It needs a new format, and only spares a refusal where a shard lost rows before the restore and the repeat comes after the history window |

**Cost.** An interrupted restore of a backup that still gets commits must be repeated with the `--until` that it printed. A repeat makes up to three more calls to each shard.

**Why the tests missed it.** The test of unsafe recoveries at every step judged only the repeats of unfinished restores. It now judges every repeat that succeeds.

**Tests.** `a_repeat_does_without_the_backups_later_commits_only_if_it_is_told_to`, `the_repeat_of_a_restore_that_has_ended_fails_once_its_rows_may_be_lost`.
