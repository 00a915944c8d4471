# A Python first call was turned away by its own copy

**Found by** an independent tester of the clients. The gateway's packets were dropped for 2 s during the only buyer's first `take`, `lock(wait=0)` or `skip_locked`, and she was told that it was sold out.

**Cause.** The call [began again](python-first-call-in-a-cut.md) on a new connection. Its first copy had run, and the word to end that was stuck on the old one. Moving to another gateway did the same.

**Fix.** A transaction that has given up such a stream believes no `Locked`, `Insufficient` or short `skip_locked` for a lease and 2 s, by when the copy has gone. It asks again four times a second.
After `timeout` it raises `Unavailable`, or gives the rows that it has. A gateway that could not be dialled has no copy.

**Not chosen.** The new stream could name the old one for the gateway to end, but only at the same gateway.

**Tests.** `test_a_first_call_that_begins_again_is_not_turned_away_by_its_own_copy` and `test_a_call_whose_gateway_cannot_be_dialled_is_refused_by_the_next_at_once`.

**Cost.** After such a move a true refusal takes up to the lease and 2 s, or is `Unavailable` if that is longer than `timeout`. A call that waits in line still waits for the copy, and can time out there.
To another transaction, as in `run`'s next attempt, the copy is a holder like any other.
