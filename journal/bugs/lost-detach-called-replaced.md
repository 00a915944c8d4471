# After an unsafe recovery, a hold's latest handle was `replaced`

**Found by** an independent tester, which is a model, in a recorded history.

**How it showed.** A basket changed, and the one good disk missed that detach. `accept-risk` aborted the hold. Its latest handle then failed as `replaced`, so the webhook looked for a later one, and never refunded.

**Cause.** The verdict keeps the secret of the last detach that the shard knows of, and [any other is replaced](verdict-without-its-handle.md).

**Fix.** On a shard that has had an unsafe recovery, a rollback from before its fence, and any abort, is told to every handle. That is true of each, since none of the hold's baskets can be bought.
The fence's own aborts have no mark, so an operator's later one counts too.

**Cost.** There, an older handle of such a hold is not told `replaced`.

**Test.** The story `a_handle_whose_detach_is_lost_hears_that_its_hold_has_ended`.
