# A leader whose clock was behind opened a lease that was already over

**Found by** the simulator: `sick` 5300664, on b7e674b. A live holder's lease of 3 s ended after 1.4 s.

**Cause.** The leader was suspended for 3.1 s with its clock standing still, and woke still leading. It opened a record before it heard a peer. The request's reading
came from a follower and was 3 s ahead, but a lease counts from no later than its arrival by the leader's clock. So the deadline had passed as soon as that clock caught up.

**Fix.** A first lock, a resume or a detach is `Stale` if its reading is more than a fifth of the lease ahead of the leader's clock, and the coordinator asks again.
The reading neither moves the clock nor lengthens a lease. One that is 2^31 ms ahead is of another era, and is taken as before.
If the clock has really gone back, the coordinator takes the leader's lower reading 0.2 s after it last heard a higher one, so the refusals end.

**Tests.** The story `p5_a_leader_whose_clock_is_behind_opens_no_lease`, and `a_reading_well_ahead_of_the_clock_opens_no_record_and_turns_nobody_else_away`.
On b7e674b the seed passes with this change alone.

**Cost.** One comparison for each opening, on the checkout's path. It was not timed.

## When the coordinator has heard only that leader

Then nothing in the request shows that the clock is behind, and the lease still lost the pause. But the answer waits for a peer, and so has the true time.

**Fix.** If the shard's clock has moved by much more than the coordinator's own, between the reading and that answer, the coordinator gives the lease up before its application has heard of it.
A first lock starts over under a new identity. A resumer gives its turn back, and takes the next. No lease is lengthened, so a coordinator whose own clock is wrong gains nothing.

**Not built.** Moving deadlines when the clock jumps would revive zombies, since the leader cannot tell whether its pause came before an opening or after. Hearing a peer first would cost every checkout a round trip.

**Tests.** `a_lease_survives_a_hidden_pause_that_neither_leader_nor_holder_knows_of`, and the next for a resumer.

**Cost.** A round trip or two in that case. Somebody else may get the row or the turn meanwhile.

An extension whose answer shows such a jump is sent again, which only repeats what its caller asked for. `a_holds_ttl_survives_a_hidden_pause_that_neither_leader_nor_caller_knows_of` shows that.

## The ttl of a detach

A detach at such a leader lost the pause too: a hold of 20 s had 17 s left when its handle came.

**Fix.** If the answer's reading is over a second past the request's, the coordinator has the leader start the ttl again, before it gives the handle. If that fails, so does the detach, before the payment. It waits for `finalize`.

| Tried first | Why not |
|---|---|
| Fail if the shard's clock has moved further than the coordinator's | It has not. The coordinator waits through the pause, so both have moved by 3 s. To it, a hidden pause before the leader took the detach looks like slow disks after that, which cost the same time |
| Fail whenever the answer is late | Every stall of a second would refuse checkouts whose holds have minutes left |
| An ordinary extension | It would outlast a later, shorter detach, and so keep a dead holder's rows |

**Tests.** `a_detachs_ttl_survives_a_hidden_pause_of_its_leader`, the story `p5_a_detach_whose_answer_is_late_starts_its_ttl_again`, and the planted bugs `late_detach_keeps_its_ttl` and `restart_is_an_extension`.

**Cost.** A round trip and a log entry, only after a late answer.

An answer that is late only on its way back [needed more](late-detach.md).
