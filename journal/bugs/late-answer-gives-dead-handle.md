# A late answer vouched for a hold that had run out

**Found by** an independent tester, which is a model. With a ttl of 2 s and answers that took 3.5 s, `detach` gave an expired handle, and `extend` said that 2 s were left.

**Cause.** The coordinator allows for late answers of the nodes. Nothing did for those of the gateway.

**Fix.** Clients count from when they sent the call. A `detach` that has taken half its ttl is followed by `extend`. That subtracts its own time, asks once more if half is gone, and fails if nothing is left. `find_hold` and Rust's `extend` subtract too.

**Cost.** A `detach` that waited for a lock for half its ttl takes one more call. One that takes longer than its ttl may fail.

**Why the tests missed it.** Their holds lasted for ten minutes.

**Tests.** `holds.a_late_answer_vouches_for_no_hold_that_has_run_out`, and Rust's `an_extension_does_not_count_the_time_that_its_answer_took`.

## What is open

The coordinator starts a late ttl again only once it has lost a second. So in Rust a ttl of 0.3 s can run out in an answer that takes 0.8 s. Clients of a gateway have no such floor.

The fix is to lower it to the ttl, in `Detaching::finish`. That has not been tried: the seeds and `chaos` detach for 1 to 200 ms, so their judges would have to accept that such a detach fails with no fault.
