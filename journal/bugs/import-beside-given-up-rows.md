# An import into given-up rows failed when it had to wait for a lock

**Found by** an independent tester, which is a model.

**How it shows.** An `import` over several shards that await a restore meets a locked row. It fails as `damaged`, and names another key, which is absent. A repeat gets through once the lock has gone.

**Cause.** Its batch falls back to taking locks with `Pinned::No`, and a shard takes only `Pinned::ForCommit` for a lock that tells nothing. Any commit of unlocked writes that meets a holder does the same.

**Fix.** Such a commit begins once more when it is refused, and its locks then say `Pinned::Blind`. Saying so from the start was not chosen: just after `finalize`, a leader that had yet to hear of it would fail ordinary commits as `invalid`.

**Cost.** A new variant in format 7, and one more round of locks in that case.

**Test.** `an_import_into_given_up_rows_waits_for_a_lock`.

## A transaction with a token

A tester, which is a model, showed that a Python transaction that only writes such rows fails as `damaged`, with no holder at all. It has a token and has read nothing, so its commit locks first, and those locks do not say that they are blind.
The fix above begins again under a new identity, which a token forbids. It would have to lock again under the same one. There was no time for that, so it is open, and
`a_transaction_that_has_a_token_and_has_read_nothing_writes_a_given_up_row` is expected to fail.
