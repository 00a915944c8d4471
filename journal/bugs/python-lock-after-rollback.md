# A rolled-back Python transaction took a lock and kept it

**Found by** an independent check of the clients. Another thread called `rollback()` while the first lock call waited in line.

**Cause.** The call took its broken stream for a dead gateway, and began again at the next.

**Fix.** It raises a `RolledBack` that is not transient once the transaction has ended.

**Test.** `test_a_rollback_during_the_first_call_does_not_send_that_elsewhere`.

**Cost.** None.
