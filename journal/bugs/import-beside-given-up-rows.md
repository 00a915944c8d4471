# An import into given-up rows failed when it had to wait for a lock

**Found by** an independent tester, which is a model.

**How it shows.** An `import` over several shards that await a restore meets a locked row. It fails as `damaged`, and names another key, which is absent. A repeat gets through once the lock has gone.

**Cause.** Its batch falls back to taking locks with `Pinned::No`, and a shard takes only `Pinned::ForCommit` for a lock that tells nothing. Any commit of unlocked writes that meets a holder does the same.

**Fix.** The locks of a commit that has read nothing say `Pinned::Blind`. In 0.4.1 they said so only after a refusal, under a new identity, since a leader that had yet to hear of `finalize` would have failed ordinary commits as `invalid`. Every node that this release can meet knows the variant, so they now say it from the start.

**Test.** `an_import_into_given_up_rows_waits_for_a_lock`.

## A transaction with a token

A tester, which is a model, showed that a Python transaction that only writes such rows fails as `damaged`, with no holder at all. It has a token and has read nothing, so its commit locks first, and those locks do not say that they are blind.
0.4.1's fix began again under a new identity, which a token forbids. Saying it from the start ended this too, and removed that second restart.

**Test.** `a_transaction_that_has_a_token_and_has_read_nothing_writes_a_given_up_row`.
