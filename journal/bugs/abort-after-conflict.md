# Python's `run` repeated work that was aborted after a conflict

**Found by** an independent check of the clients. A lock call raised `Conflict`, an operator aborted the transaction while the application tidied up, and `run` then sold the seat.

**Cause.** `run` asked whether an attempt had been ended on purpose before every retry but one for a conflict.

**Fix.** It asks before that one too, as Rust's does.

**Test.** `test_run_does_not_repeat_what_was_aborted_after_a_conflict`.

**Cost.** One more round trip before such a retry. It was not timed.
