# A seat that a detach had freed was passed over

**Found by** reading for the mistake of [the guard key](guard-of-an-unheard-detach.md), and shown in the simulator. A resumer unlocked a seat and detached, and the seat's shard missed that verdict. For up to half a second `skip_locked` and `lock_first` passed over the seat, and `lock` without a wait failed as `locked`.

**Cause.** Before it refuses such a call, a shard asks whether the holder has ended. The holder was the hold, which was open. Nobody asked about its resumer.

**Fix.** It also asks about a resumer that has prepared to detach.

**Cost.** One more transaction in that question, while a basket is being detached.

**Why the tests missed it.** Nothing judged a key that was passed over, if anybody had ever asked for it.

**Test.** The story `a_seat_that_a_detach_has_freed_is_not_passed_over`, and the planted bug `seat_freed_by_a_detach_is_passed_over`.
