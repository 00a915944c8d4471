# Python confirmed a sale that had been rolled back

**Found by** an independent check of the clients. A block with a `take`, or with only locks, ended without an error, and nothing was saved.

**Cause.** When a grant and the word of the lease's expiry reached the gateway together, the call succeeded and the request for its token failed. The gateway dropped that error. Python took a transaction without a write or a token for one with nothing to commit.

**Fix.** The gateway answers with the token's error.

**Test.** `test_a_grant_that_comes_with_the_word_of_its_expiry_is_not_confirmed`.

**Cost.** None.
