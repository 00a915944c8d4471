# `unlock` failed with the error of an earlier `add`

**Found by** an independent tester (a model), in recorded histories.

**How it showed.** In Python, `add` to a locked row that holds no number made the next call fail as `invalid`, and ended the transaction. The manual says that the commit fails, as it does in Rust.

**Cause.** Buffered writes travel with the next call. The gateway ended the stream at any that it refused, as is right for a limit that the client could have checked.

**Fix.** It leaves a refused `add` to the commit or the detach. That costs nothing.

**Why the tests missed it.** They added only to rows that the transaction had not locked, which the shard judges at the commit.

**Test.** The conformance case `an_add_to_a_row_that_is_no_number_fails_the_commit_and_no_call_of_the_work`.
