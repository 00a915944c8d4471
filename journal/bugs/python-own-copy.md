# A Python first call was turned away by its own copy

**Found by** an independent check of the clients. The gateway's packets were dropped for 2 s during the only buyer's first `take`, `lock(wait=0)` or `skip_locked`, and she was told that it was sold out.

**Cause.** The call [began again](python-first-call-in-a-cut.md) on a new connection. Its first copy had run, and the word to end that was stuck on the old one. Moving to another gateway did the same.

**Fix.** A transaction that has given up such a stream believes no `Locked`, `Insufficient` or short `skip_locked` for a lease and 2 s, by when the copy has gone. It asks again four times a second.
After `timeout` it raises `Unavailable`, or gives the rows that it has. A gateway that could not be dialled has no copy.

**Not chosen.** The new stream could name the old one for the gateway to end, but only at the same gateway.

**Tests.** `test_a_first_call_that_begins_again_is_not_turned_away_by_its_own_copy` and `test_a_call_whose_gateway_cannot_be_dialled_is_refused_by_the_next_at_once`.

**Cost.** After such a move a true refusal takes up to the lease and 2 s, or is `Unavailable` if that is longer than `timeout`.
To another transaction, as in `run`'s next attempt, the copy is a holder like any other.

## Gaps in that fix

**Found by** another independent check of the clients. With five seats free, `skip_locked` for four gave one, or passed over the best. A short wait ended as `LockTimeout`, and a commit with a negative `add` as `Insufficient`.

**Cause.** The fix guarded some answers one by one.

**Fix.** One rule: while the copy may hold a row, no answer rests on that row being taken. Every call that a holder can refuse goes through `_despite_copy`.
A refused commit or detach has ended the transaction, so it waits for the copy to go, at most until `timeout`, and raises `Unavailable`.
`skip_locked` cannot give a row back, so meanwhile it offers only its first `limit` keys, which are right whoever holds the rest. If it fails with some taken, the transaction is rolled back.

**Not chosen.** Waiting for the copy before beginning again would hold up every such call, and fail all with a long lease. Raising at once would let `run`'s next attempt meet the copy.

**Tests.** `test_a_first_call_gets_the_rows_that_its_own_copy_held`, `test_skip_locked_passes_over_a_row_only_once_its_copy_must_have_gone`, `test_a_commit_is_not_turned_away_by_the_copy_of_the_first_call` and `test_rows_that_the_copy_never_asked_for_are_refused_at_once`.

**Cost.** The cost above now also falls on a true `LockTimeout`, a refused commit, and a `skip_locked` that must pass over a held or sold row. It no longer falls on rows that the first call did not name. Not timed.

## A later `skip_locked` took its own rows for the copy's

**Found by** an independent check of the fix above, which caused it. After a first `skip_locked` had begun again and got two seats, a second over the same list waited, or raised `Unavailable` and lost both.

**Cause.** The first `limit` keys that it offered included repeats and rows that the transaction held. A gateway skips those, so the answer was always short.

**Fix.** A transaction that has a copy remembers what it has locked, and counts neither that nor a repeat.

**Test.** `test_skip_locked_does_not_take_its_own_rows_or_a_repeated_key_for_the_copys`.

## `run` met the copy of its earlier attempt

**Found by** the same check. The only gateway died with a first call unanswered, and the next attempt got `Insufficient`, `Locked` or no rows.

**Cause.** What a transaction knew of its copy ended with it.

**Fix.** `run` hands that to the next attempt. A lock call under a known token counts as no copy, since `run` settles the token first. A `take` always counts.

**Test.** `test_run_is_not_turned_away_by_the_copy_of_an_earlier_attempt`.

**Cost.** The costs above also fall on those attempts, which end in `Unavailable` if the lease is much longer than `timeout`. To a transaction that the application begins itself, the copy is still a holder like any other. Not timed.
