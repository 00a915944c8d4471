# Python's `extend` and `outcome` failed in a cut that was shorter than their timeout

**Found by** an independent tester, a model. With the default timeout of 10 s, a cut of 7.5 s failed `extend`, `outcome` and `snapshots`. A `get` survived it, and so did TypeScript. 0.4.0 had it too.

**Cause.** `Gateways.ask` gave the last gateway all the time on one connection, and TCP's next try came after the deadline.

**Fix.** After 2 s without an answer, Python dials anew every 2 s, and asks once more on the first connection that comes about. The first call stays open, and the earlier answer counts.

**TypeScript** had two related faults. It gave each try up, after 2 s and then twice as long each time. So it cut off answers that were only slow, and dialled no more in the last half of a long timeout.
Its tries now stay open, and the time doubles only after one that has made a new connection.

**Why the tests missed it.** `outcomes_are_asked_on_a_new_connection_after_silence` lets the first call fail.

**Tests.** `test_an_extension_gets_round_a_stuck_connection`, and for both clients `a_question_survives_a_cut_of_three_quarters_of_its_timeout` and `a_slow_answer_to_a_question_is_not_cut_off`.

**Cost.** A question that takes over 2 s reaches the cluster twice from Python, and once more than before from TypeScript. All of them could already be repeated.
