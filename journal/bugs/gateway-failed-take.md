# A `take` that failed through a gateway had been applied

**Found by** an independent check of the clients. The application repeated it, and 4 of 10 were left instead of 7.

**Cause.** A take from the transaction's own write asks no shard. The gateway then asked for a token, which did, and gave that error as the take's.

**Fix.** If the store does not answer for the token, the take is confirmed without one. Python commits after any take, with or without a token.

**Test.** `test_a_take_that_fails_has_taken_nothing`.

**Cost.** None.

**The same mistake again.** The last recorded check found it for `TooOld`, in a transaction that had lived through a repair: `get` showed a failed `take`. Its commit failed, so nothing wrong was stored.
The fix had listed the errors that leave the take standing. Now all do but the end of the transaction, as `a_take_that_has_been_applied_fails_only_with_its_transaction` shows.
`a_take_that_has_been_applied_is_confirmed_although_its_token_is_refused` repairs a real cluster under a gateway's transaction. Without the fix, its `take` fails as `too_old` and `get` shows it.
