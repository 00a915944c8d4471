# A test compared the time that a hold had left

**Found** by the full checks. `test_finish_gives_the_same_answer_each_time_and_refuses_nonsense` failed with a `left_ms` of 599,996 against 599,997.

**Cause.** The answer to a detach had gained `left_ms`, which runs down, and the test compared two whole answers.

**Fix.** It checks each answer's time against the ttl, and compares everything else as before.
