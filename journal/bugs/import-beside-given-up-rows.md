# An import into given-up rows failed when it had to wait for a lock

**Found by** an independent tester, which is a model.

**How it shows.** An `import` over several shards that await a restore meets a locked row. It fails as `damaged`, and names another key, which is absent. A repeat gets through once the lock has gone.

**Cause.** Its batch falls back to taking locks with `Pinned::No`, and a shard takes only `Pinned::ForCommit` for a lock that tells nothing. Any commit of unlocked writes that meets a holder does the same.

**Fix.** Such a commit begins once more when it is refused, and its locks then say `Pinned::Blind`. Saying so from the start was not chosen: just after `finalize`, a leader that had yet to hear of it would fail ordinary commits as `invalid`.

**Cost.** A new variant in format 7, and one more round of locks in that case.

**Test.** `an_import_into_given_up_rows_waits_for_a_lock`.
