# Waiters lost their order if all came back over 50 ms after an election

**Found by** `waiters_keep_their_order_when_the_leader_is_paused`, which failed once in 19 runs on a saturated machine, with its first two waiters swapped.

**Cause,** by reading, since that run left no trace. A new leader let lines form for 50 ms from its own start. A client that found it later sent its waiters together in any order, and the first to meet a free row got it.

**Fix.** The 50 ms count from the first waiter's return, if that is within a second.

**Cost.** A handoff after an election can take up to 50 ms longer.

**What is left.** A waiter that is 50 ms behind the shard's first can still lose its place, as the manual says.

**Test.** `a_line_forms_again_in_order_although_all_its_waiters_are_late`.
