# Wide lock calls stalled a shard when their rows came free

**Found by** an independent check of the core, with no fault at any node. A holder of 18,000 rows died. Twenty calls each waited for 900 of them, and for one row that somebody else still held.
Leader after leader worked for 7 to 12 s without a break, and the handoff of another row came 8 to 58 s after the death, on a 5 s lease.

**Cause.** Each freed row had the head of its line tried again, and a search for deadlocks set out from it. Both look at all the call's keys, so the work grew with the square of its width.

**Fix.** One try answers all the rows that were freed before it, and a waiter is due for one search at a time. The original case then took 4.8 s, and 4.2 s with a hundred such calls.

**Test.** `a_wide_request_is_tried_and_searched_from_once_however_many_of_its_rows_come_free_together`.

**Cost.** One more lookup for each waiter that joins a line or is tried. That is on the checkout's path, and was not timed.

## Wide calls that overlap

**Found by** an independent check of that fix. 300 buyers each asked for 900 random seats of 27,000, and let go at once. 253 timed out, through 22 elections.

**Cause.** Each release keeps rows for hundreds of waiters, and a search set out from each. Searches have a budget, but looking for a waiter's kept row, and the first pass over its keys, came before that.

**First attempt.** Closing those two gaps left 118 timeouts and two elections, and an unrelated deadlock then lasted 12 s, since the crowd used up the budget.

**Fix.** Besides that, searches from waiters that hold nothing get only an eighth of the budget. Kept rows only lead to earlier waiters, so every cycle has a waiter that holds something, and its search is repeated.
All 300 were then served in 3.8 s, with no election, and other deadlocks were broken at once. That is one run.

**Test.** `a_cycle_is_broken_as_it_forms_beside_a_crowd_of_wide_calls_that_overlap`.

**Cost.** Beside such a crowd, a cycle that closes through a kept row may last until the next repeat, which is half a second.
