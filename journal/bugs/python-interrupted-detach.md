# An interrupted Python `detach` kept its seat with no handle

**Found by** an independent check of the clients, with a signal and with a cancelled task. Reading then showed the reverse for a resumer: leaving its block ended the paid hold.

**Cause.** An interruption only broke the stream, which a detached hold outlives. Giving a resumed hold back settled the resumer's token, which by then named the hold.

**Fix.** A first detach that gives no handle settles its token in the background, and `close` waits up to a second for that. A resumer's never does, since the old handle or `next_handle` still works.

**Test.** `test_a_detach_that_is_interrupted_as_it_ends_keeps_nothing` and `test_a_cancelled_detach_ends_only_a_hold_that_nobody_can_resume`.

**Cost.** None.
