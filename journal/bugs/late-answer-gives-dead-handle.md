# A late answer vouched for a hold that had run out

**Found by** an independent tester, which is a model. With a ttl of 2 s and answers that took 3.5 s, `detach` gave an expired handle, and `extend` said that 2 s were left.

**Cause.** The coordinator allows for late answers of the nodes. Nothing did for those of the gateway.

**Fix.** Clients count from when they sent the call. A `detach` that has taken half its ttl is followed by `extend`. That subtracts its own time, asks once more if half is gone, and fails if nothing is left. `find_hold` and Rust's `extend` subtract too.

**Cost.** A `detach` that waited for a lock for half its ttl takes one more call. One that takes longer than its ttl may fail.

**Why the tests missed it.** Their holds lasted for ten minutes.

**Tests.** `holds.a_late_answer_vouches_for_no_hold_that_has_run_out`, and Rust's `an_extension_does_not_count_the_time_that_its_answer_took`.

## A ttl under a second

The coordinator started a late ttl again only once it had lost a second, so in Rust a ttl of 0.3 s could run out in an answer that took 0.8 s.
It now does so once half the ttl may have gone, if that is less, and fails if the answer to that leaves nothing. A detach whose ttl is shorter than a round trip therefore fails.

The fear was that the judges of the seeds and `chaos`, which detach for 1 to 200 ms, would have to change. Neither did. The test is `a_detach_whose_ttl_is_under_a_second_gives_no_handle_that_has_run_out`.

## A hold that `max_hold` ends

Another tester, also a model, gave a transaction a `max_hold` of 2 s, a ttl of 600 s and an answer that took 3 s. The thin clients compared that only with the ttl, and gave a dead handle.
The first fix had each client count its own `max_hold`. But a resumer's client does not know the hold's, and the coordinator did not look at it either, so Rust gave such a handle if the answer took under a second.

**Fix.** The coordinator knows when `max_hold` can end at the earliest. Past that it asks the shard, as for a late ttl. The gateway's answer says how long the hold lasts, in `left_ms`, and a client calls `extend` once half of that may have gone. That replaces the clients' own counts.

**Cost.** A gateway of 0.5.0 sends no `left_ms`, so a new client follows each detach there with `extend`.

**Tests.** `holds.a_late_answer_vouches_for_no_hold_that_max_hold_has_ended`, `holds.a_resumers_late_answer_vouches_for_no_hold_that_max_hold_has_ended`, and in the simulator `a_detach_gives_no_handle_of_a_hold_that_max_hold_has_ended_meanwhile`.
