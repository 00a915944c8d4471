# Python committed work that had passed its rollback to a task

**Found by** an independent tester, which is a model. 0.5.0 has it too. The card was declined, so the work called `asyncio.create_task(txn.rollback())` and returned. The block committed the seat, and the rollback ended well.

**Cause.** A rollback is [noted when it begins](unfired-watchdog-skips-commit.md). Its task begins in the loop's next round, and the block had sent its commit by then.

**Fix.** If a `rollback` or `give_back` has been called, the end of the block first yields to the loop once. A cancellation at that point gives the transaction back.

**Cost.** One round of the loop for such a block, and none for any other.

**Why the tests missed it.** The driver always waited for its own rollback.

**Test.** `test_a_rollback_that_the_work_has_only_passed_to_a_task_is_its_own`.
