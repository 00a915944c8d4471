# A busy Python process stayed at a revoked gateway for many seconds

**Found by** CI on a machine with a load of 60: `test_a_first_list_ends_a_connection_to_a_revoked_gateway_behind_a_balancer` waited 20 s in vain. It repeated in 4 of about 230 runs with four test processes to a core.

**Cause.** Before it ends a call that it cannot trace to a sound certificate, the client looks 25 times, 20 ms apart. That is half a second only in an idle process. The test collects garbage as it polls, which keeps the interpreter's lock, so each look took a whole collection. A dump of the stuck runs showed that task still pending.

**Fix.** It looks for half a second, and at least five times.

**Test.** `test_a_busy_process_does_not_look_for_long_at_a_call_that_it_doubts`.
