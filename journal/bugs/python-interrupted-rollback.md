# An interrupted blocking `rollback()` let its block commit

**Found by** an independent check of the clients. A signal handler raised while `rollback()` or `give_back()` waited, the application caught that inside the `with` block, and leaving the block committed: 115 of 1,102 interrupts that came within 0.5 ms of the call.

**Cause.** An interrupt cancels the call's task, perhaps before its first step, which is where the transaction was marked as given up. Every other call also ends the transaction when it is interrupted. These two did not, and nor did leaving the block with an exception.

**Fix.** The calling thread marks the transaction as given up, and all three end it when interrupted. A resumed hold is then given back, and another `rollback()` ends it.

**Tests.** `test_nothing_commits_after_an_end_that_was_interrupted_before_it_began`.

**Cost.** None.
