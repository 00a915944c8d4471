# An import into given-up rows fails when it has to wait for a lock

Open. **Found by** an independent tester, which is a model.

**How it shows.** An `import` over several shards that await a restore meets a locked row. It fails as `damaged`, and names another key, which is absent. A repeat gets through once the lock has gone.

**Cause,** by reading. Its batch falls back to taking locks with `Pinned::No`, and a shard takes only `Pinned::ForCommit` for a lock that tells nothing. No fix has been tried.

**Test.** `an_import_into_given_up_rows_waits_for_a_lock`, which is expected to fail.
