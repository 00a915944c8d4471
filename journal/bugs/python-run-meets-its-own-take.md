# Python's `run` was told "sold out" by its own rolled-back attempt

**Found by** an independent check of the clients. The only buyer had taken the last ticket when the gateway restarted. `run` settled the attempt, and the next one's `take` raised `Insufficient`: 5 of 8 times.

**Cause.** Settling tells only the primary. The counter's shard refuses first and asks the primary afterwards. The client allowed for that only if the take itself had gone unanswered.

**Fix.** A transaction remembers the counters that it has taken from or subtracted from. If its stream broke, or an answer showed that it had lost the nodes or its lease, `run` counts them as the copy's rows in later attempts.

**Tests.** `test_run_doubts_a_refusal_only_if_an_attempt_that_was_cut_off_had_taken_from_the_counter`.

**Cost.** After such a fault, a true `Insufficient` for those counters comes up to a lease and 2 s later, or as `Unavailable` if that is longer than `timeout`. Without a fault nothing changes.
