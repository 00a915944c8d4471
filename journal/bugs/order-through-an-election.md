# An election reordered waiters

**Found by** reading the manual's conditions. A story then showed the second in line served first.

**Cause.** A line is in its leader's memory, and formed again in the order in which coordinators repeated their calls.

**Fix.** A leader tells each waiter its place, which is the term and a number, and the repeat names it. A new leader that gets such a repeat in its first 50 ms hands nothing on until those are over, even if the row is free.

**A bug in that fix.** It held such a waiter back by keeping its free rows for the head of their lines. An independent check showed that this head could be blocked elsewhere, so that the waiter got a false `Deadlock` or
timed out. Now nothing is kept. Those who joined with nobody in their way are tried in order once the 50 ms are over.

**Tests.** `waiters_keep_their_order_through_an_election`, `a_line_that_forms_again_keeps_no_free_row_for_a_blocked_waiter` and `a_line_forms_again_before_its_row_is_handed_on`.

**Cost.** A few bytes in each answer to a waiter, and up to 50 ms for the first handoff after a change of leader.

**Limit.** A new leader knows of no waiter that has not reached it. So the line moves on without one that takes longer, until it is back, and a newcomer can take a free row before anybody is. Logging each line would cost a write
for every waiter, and the row would then be granted to a coordinator that cannot hear of it.
