# An earlier resumer's `rollback()` ended a later one's hold

**Found by** an independent tester of the clients. The first resumer was cut off, a second gave the hold back to be repeated, and the first then rolled back.

**Cause.** A Python resumer whose stream has ended resumes afresh to end the hold, which passed over the primary's check of whose turn it is.

**Fix.** `Resumed` has the turn's number. Python ends the hold only if no turn lies between its own, and otherwise gives it back.

**Test.** `test_a_resumer_cannot_end_a_hold_that_another_has_resumed_since`.

**Cost.** If a resume of its own won unheard in between, the hold stays until its `ttl`.
