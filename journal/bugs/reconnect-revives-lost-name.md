# A reconnect moved a lost name past a commit that nobody had acknowledged

**Found by** an independent check of the clients. A Python consumer with `manual_ack` was given an order, and left it unacknowledged until its name was lost. Its gateway restarted.
When the consumer itself restarted, it got neither the order nor `TooOld`.

**Cause.** A broken stream is opened again from what it has received. The meta group took that for a lost name's new beginning.

**Fix.** A stream that reopens while it owes an acknowledgement says how far it has acknowledged. A name that is lost, dropped or in doubt begins anew there, or fails as too old.

**A failed attempt.** At first it said only that it owed one. Another check showed that this ended a repair's doubt without saying where the name was, so a step back that the repair had lost was skipped in silence.

**Not chosen.** To ask first whether the name is lost leaves a race. To reopen without the name would show the consumer as stopped.

**Tests.** `a_stream_that_reopens_does_not_move_a_lost_name_past_what_it_never_acknowledged`, `a_stream_that_reopens_after_an_unsafe_recovery_takes_a_lost_step_back_again`, `test_a_reconnect_does_not_start_a_name_anew_past_an_unacknowledged_commit` and `test_a_reconnect_does_not_bring_back_a_name_whose_history_has_gone`.

**Cost.** One field in `WatchRequest`, which a gRPC client of one's own has to set.
