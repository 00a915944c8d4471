# Transactions that had ended counted towards a client's memory

**Found by** an independent check of the clients, which kept transactions after `commit_in_place` and `detach`.

**Cause.** Locked values and remembered reads were given back only when the transaction was dropped. So new lock calls could fail as overloaded although nothing was locked.

**Fix.** They go when the commit, rollback or detach ends, fails or is cancelled. That is one more pass over the transaction's locks.

**Test.** `a_transaction_that_has_ended_takes_no_room_although_it_is_not_dropped`.

**The fix was incomplete.** An independent check of the core found two more ends that kept the memory: a commit that fails because of a refused write, and a rollback by `settle`, `abort` or expiry. Now it also goes at that commit, and
as soon as the coordinator knows a verdict. The tests are `a_transaction_takes_no_room_after_a_refused_write_has_failed_its_commit` and `a_transaction_takes_no_room_once_it_has_heard_that_another_has_rolled_it_back`.
