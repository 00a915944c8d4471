# A call that was cancelled as it ended kept its effect

**Found by** independent checks of the clients and of recorded histories, in four forms:

- `run` gave `Ok` with nothing saved after its closure had given up a `detach`, for about a tenth of 2,000 buyers. The seat stayed held for the whole `ttl`.
- A shell that got SIGTERM during `detach` printed no handle, said that it had rolled back, and kept the seat.
- A cancelled `lock` of a row that the transaction had added to stayed held.
- A cancelled `take` from a locked row wrote the row's old value again, and the feed showed that write.

**Cause.** The coordinator can finish a call while the application drops its future. A lock and a take each had an undo of their own for that, and each missed a case. A detach had none.

**Fix.** One undo, in `txn/unheard.rs`, puts back each row's lock, write and counter as they were. A first detach whose handle nobody got is rolled back, so the commit fails and `run` tries again.
A resumer's stays, since `next_handle` names it. The shell gives a detach 2 s to finish, and names the next handle if a resumer's fails.

**Tests.** The stories `p4_a_detach_that_is_cancelled_as_it_ends_is_rolled_back` and `a_call_that_is_cancelled_as_it_ends_leaves_nothing`. The random sequences of `own_deltas.rs` now cancel a quarter of their calls, and compare
the shards' locks with the model. `a_resumer_whose_detach_gets_no_answer_is_told_the_other_handle`.

**Cost.** Two more lookups for each locked row. Not measured.
