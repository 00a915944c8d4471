# A Python block ended well after its commit had failed

**Found by** reading. A block, or `run`, whose work caught the error of its own `commit()` returned as if it had saved the work. So did one whose commit was cancelled and then lost.

**Cause.** Leaving a block committed only a transaction that had not ended, and a failed commit ends it.

**Fix.** Leaving a block always calls `commit()`, which gives the first result again or settles an open one. It does not after a detach, or after the application's own `rollback()` or `give_back()` unless a commit is in doubt.

**Test.** `test_a_block_does_not_end_well_after_its_commit_failed`, `test_run_does_not_end_well_after_its_work_hid_a_failed_commit` and `test_a_block_settles_a_commit_that_was_given_up`.

An independent check of the clients found one more: a resumer's `detach` that was interrupted as its answer came. Its block now raises too: `test_a_resumers_block_does_not_end_well_after_its_detach_was_interrupted_as_it_ended`.

**Cost.** A program that handles a commit's error inside the block must now call `rollback()` there, or catch it outside.
