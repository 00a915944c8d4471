# Python's `run` undid an operator's abort

**Found by** an independent check of the clients, which restarted the gateway between an `abort`, or the end of `max_hold`, and the commit.

**Cause.** `GetOutcome` did not say why a transaction was rolled back. Any other call on the broken stream gave a transient error too.

**Fix.** `Outcome` has the `cause`. Before it tries again after any error but a conflict, `run` settles the last attempt's token, and stops if that was ended on purpose.

**Test.** `test_run_does_not_repeat_what_was_aborted_before_its_gateway_died`.

**Cost.** One more round trip before such a retry. While the primary's shard is down, each `timeout` without an answer uses up an attempt.
