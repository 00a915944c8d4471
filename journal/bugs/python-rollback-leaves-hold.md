# A Python resumer's `rollback()` returned although its hold lived on

**Found by** an independent check of the clients. The only gateway was down for a second. `rollback()` returned at once, the application refunded the card, and a repeated webhook bought the seat.

**Cause.** If its own stream could not end the hold, it resumed once more, swallowed any error, and marked the hold as ended.

**Fix.** It tries until `timeout`, and raises unless the hold is known to have ended. It also raises if another has resumed or committed the hold since, or the client is closed.

**Tests.** `test_a_resumers_rollback_returns_only_once_the_hold_has_ended`, `test_a_resumers_rollback_raises_once_its_client_is_closed` and `test_a_resumer_cannot_end_a_hold_that_another_has_resumed_since`.

**Cost.** A resumer's `rollback()` can take `timeout`, and fail.
