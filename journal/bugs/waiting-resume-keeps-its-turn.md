# A paid hold expired while its resume waited for memory

**Found by** an independent tester (a model). A gateway's [memory for resumed holds](gateway-past-calls.md#resumed-holds) was full, and a basket had 8 s left. Its resume there waited, a repeat at an idle gateway was told `already_resumed`,
and after 10 s the first failed as `overloaded`. The hold then expired, although it had been resumed twice in time. 0.4.0 had no such wait.

**Cause.** The waiter kept its turn, and gave up whatever was left of the `ttl`.

**Fix.** It asks how long the hold has left, by an extension of 1 ms, and gives its turn back. It takes another once there is memory, or every 10 s, and for good a lease and 3 s before the end. With 3 s alone, a second tester lost a hold to a cut of 3.3 s. It fails as `overloaded` only with over a minute left.

| Not built | Why not |
|---|---|
| Fail at once while there is time | A webhook with one try left would be refused for a moment's crowd |
| Extend the hold for the wait | It would outlast its `ttl` with no live resumer |
| A turn that any other resumer may take | It needs a new message, so it would not work before `finalize` |

**Why the tests missed it.** Their holds had ten minutes, and their repeats went to the same gateway.

**Tests.** `a_resume_that_waits_for_memory_lets_its_repeat_commit_elsewhere` and `a_resume_that_waits_for_memory_keeps_a_hold_whose_time_runs_out`.

**Cost.** Three more log entries for each such wait. In a hold's last minute only the application and `max_hold` bound the wait.

**Left.** A waiter without a turn does not keep its hold through an outage of the primary that covers all of that last stretch.
