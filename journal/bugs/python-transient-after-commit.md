# Python's `run` called an error transient after its work had committed

**Found by** an independent check of the clients. `work` committed by itself, and a later read failed.

**Cause.** `run` did not retry, but raised the read's error as it was, so that a caller's own retry paid twice.

**Fix.** `run` clears `transient` once the transaction may have committed or has been detached.

**Test.** `test_run_does_not_repeat_work_that_committed_by_itself`.

**Cost.** None.
