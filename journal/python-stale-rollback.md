# An earlier resumer's `rollback()` ended a later one's hold

**Found by** an independent tester of the clients. The first resumer was cut off, a second gave the hold back to be repeated, and the first then rolled back.

**Cause.** A Python resumer whose stream has ended resumes afresh to end the hold, which passed over the primary's check of whose turn it is.

**Fix.** `Resumed` has the turn's number. Python ends the hold only if no turn lies between its own, and otherwise gives it back.

**Test.** `test_a_resumer_cannot_end_a_hold_that_another_has_resumed_since`.

**Cost.** If a resume of its own won unheard in between, the hold stays until its `ttl`.

## Still open: a false `AlreadyResumed`

**Found by** an independent tester of the clients. A sole resumer's stream broke, so `rollback()` resumed again, and that answer was lost. Every `rollback()` then raised `AlreadyResumed`, and the hold stayed.

**Cause.** Each resume that runs takes a turn, heard or not, and Python allows for one.

**Why it is open.** Allowing a turn for each unanswered resume was considered and not built. A resume that never arrived, followed by another's turn, gives the same number, so the first bug would be back and a paid seat could be refunded.
The client cannot tell the two apart. The primary would have to say since which turn this resumer's nonce has had the hold, which changes its state and the protocol.

**Test.** `test_a_sole_resumer_ends_its_hold_though_the_answer_to_a_resume_is_lost`, expected to fail.
