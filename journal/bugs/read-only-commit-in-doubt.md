# A commit that only checked reads failed for good

An application paused past its lease during the commit of a serializable transaction that had only read, while the cluster stalled. `run` did not retry, and raised a bare error that told it to ask for an outcome.

**Cause.** The gateway answered `unknown` to any commit whose stream fell silent. Clients have no token for such a transaction, and so no way to handle that.

**Fix.** A transaction with no write and no identity has no outcome, so the gateway ends it as expired, like any other silent one. That serves every client.

**Test.** `test_a_commit_that_only_checks_reads_is_not_in_doubt_when_its_application_falls_silent`.
