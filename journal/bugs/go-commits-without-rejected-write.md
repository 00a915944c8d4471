# Go sold a seat without its order

**Found by** an independent tester, which is a model. A `Put` of over 1 MiB was rejected, its error went unchecked, and `Run` committed the other writes. `go vet` passes that code.

**Cause.** The client followed Python, where a rejected write raises, so an application that goes on has noticed.

**Fix.** The first write that is rejected, for any reason, fails the commit and the detach, as in Rust. A second tester saw that a `Take` is such a write, if the client rejects it. One that the gateway refuses, as `insufficient`, is an answer to act on.

**Cost.** A Go program cannot skip a bad write and commit the rest.

**Why the tests missed it.** They required the old behaviour of every client.

**Test.** `transactions.a_rejected_write_that_may_have_gone_unnoticed_fails_the_commit`.
