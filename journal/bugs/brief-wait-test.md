# A test of a 50 ms wait failed on a busy machine

**Found by** a run of the tests at a load average of 265, once. `a_call_that_fails_or_is_cancelled_keeps_nothing_and_loses_nothing` got a `LockTimeout` that named no holder.

**Cause.** The test was wrong. That is the documented answer if no shard has replied when the wait ends.

**Fix.** The test keeps its wait, checks that such a call has kept nothing too, and makes it again. The holder must be named within twenty calls. A second reader found that too loose, so such a call must also have taken its 0.25 s, and name a key that it had yet to get.

A later change judged only the first call, and so no longer required a holder at all. Now it always makes twenty, judges each, and requires one.
