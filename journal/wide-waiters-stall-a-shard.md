# Wide lock calls stalled a shard when their rows came free

**Found by** an independent tester of the core, with no fault at any node. A holder of 18,000 rows died. Twenty calls each waited for 900 of them, and for one row that somebody else still held.
Leader after leader worked for 7 to 12 s without a break, and the handoff of another row came 8 to 58 s after the death, on a 5 s lease.

**Cause.** Each freed row had the head of its line tried again, and a search for deadlocks set out from it. Both look at all the call's keys, so the work grew with the square of its width.

**Fix.** One try answers all the rows that were freed before it, and a waiter is due for one search at a time. The tester's case then took 4.8 s, and 4.2 s with a hundred such calls.

**Test.** `a_wide_request_is_tried_and_searched_from_once_however_many_of_its_rows_come_free_together`.

**Cost.** One more lookup for each waiter that joins a line or is tried. That is on the checkout's path, and was not timed.
