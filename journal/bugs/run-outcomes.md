# `run` misreported or repeated work

**Found by** independent checks of the clients. The third was found in Python, and then by reading in Rust.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `put` after `commit_in_place` was dropped, and `run` gave `Ok`. So was one after `detach` | A refused write failed only a commit that had not begun | The repeated commit fails as `Committed`, and `run` after a detach as `Detached` | `run_fails_if_a_write_came_too_late_to_be_saved` |
| A declined card was tried ten times | Any error of the closure was put down to its last failed call | The closure's error must hold a failed call's error, or be what `From` makes of it | `run_repeats_the_stores_errors_however_they_are_wrapped_and_never_the_applications` |
| An aborted attempt that failed first for another reason took its locks again | `run` knew only the error | Before a retry it asks the attempt's primary | `run_does_not_repeat_an_aborted_attempt_that_failed_for_another_reason` |

A trait on the error type would be exact, but every program with an error type of its own would stop compiling. Comparing enum discriminants cannot tell two `anyhow` errors apart.

The first fix of the second searched the closure's error's `Debug` text for that of the store's. Reading showed it wrong both ways. After the store's `Overloaded`, an application's
`Payment(Overloaded)` was retried. And the store's error was missed if the closure made another call before it passed that on. Now `Error`'s own `Debug` reports each value that printing
reaches, and those are compared with what the transaction's calls failed with. The tests are in `client/src/failures.rs`, and `run_repeats_an_error_that_its_closure_passes_on_after_another_call`.

A type that drops the `Error` leaves only text to go by: the store's whole message, or the same variant and text as `From` makes. That counts only if the closure has not used the transaction since.
Any other error is returned without a retry, which is the safe side.

An independent check of that fix found that `anyhow!("seat: {e:?}")` was no longer retried, as it was in 0.2.0. The store's `Debug` text now counts too, under the same condition, but only within a string, so that a variant of
the same name still does not: `a_string_with_the_debug_text_stands_for_it`. A string of the application's own that has the word `Overloaded` or `Deadlock` is taken for the store's, if the closure's last call failed with that.

**Cost.** The error type needs `Debug`. A retry of an attempt that had locks takes one more round trip, or one timeout if its primary is away. It then goes ahead without the answer.
