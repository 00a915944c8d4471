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

**Left.** The `ttl` of a detach at such a leader still loses the pause. [The promises](../../docs/promises.md) exclude a pause that is hidden from a machine's clocks. `a_detachs_ttl_survives_a_hidden_pause_of_its_leader` is expected to fail.
An extension cannot make up for it: that would outlast a later, shorter detach, and so keep a dead holder's rows whenever the wrong clock was the coordinator's.
