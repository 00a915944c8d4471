# A backup that lacked rows restored without an error

**Found by** an independent tester, a model, on 0.4.0. With a backup of a half-restored cluster, `restore --prefix` deleted 7,480 of 8,000 good rows and exited with 0.

**Cause.** Only a restore into an empty cluster looked for the source's marker, and only after it had loaded everything. Nothing read the ranges that `backup --skip` had recorded.

**Fix.** `restore/vet.rs` judges the source for every mode and for `--check`, before any write. A plain refusal would have made such a backup useless even when it is all that is left, so `--incomplete` takes it. That flag cannot be given with `--prefix`.

A restore of a backup of 0.3.0 or earlier had no marker, so nothing showed that its cluster was half restored. It now has one, which `backups_from_0_3_0_restore_and_are_continued` tests.

**Cost.** The command itself reads the parts that could have a marker: of the commits, between a 32nd in busy hours and all in quiet ones. A restore that goes on after an interruption checks its parts again. A script that restores a backup made with `--skip` needs the flag.

**Why the tests missed it.** The one test used the one mode that looked.

**Test.** `every_mode_refuses_a_backup_that_lacks_rows_before_it_writes`.
