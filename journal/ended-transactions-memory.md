# Transactions that had ended counted towards a client's memory

**Found by** an independent tester of the clients, who kept transactions after `commit_in_place` and `detach`.

**Cause.** Locked values and remembered reads were given back only when the transaction was dropped. So new lock calls could fail as overloaded although nothing was locked.

**Fix.** They go when the commit, rollback or detach ends, fails or is cancelled. That is one more pass over the transaction's locks.

**Test.** `a_transaction_that_has_ended_takes_no_room_although_it_is_not_dropped`.
