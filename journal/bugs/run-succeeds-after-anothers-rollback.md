# A block reported success after a watchdog had rolled it back

**Found by** an independent tester, which is a model, in Go and Java. Another thread rolled back while the work was paying. The work returned, and `Run` gave `nil` with nothing saved. Python and TypeScript did the same.

**Cause.** The end of a block skipped the commit after any rollback, whoever had asked for it.

**Fix.** Only [the work's own](../lease-signal.md#whose-rollback-it-was) lets the block end well. Otherwise it fails as `rolled_back`, which is not retried, or as `unavailable` for a hold that may still be there. In Rust only the owner can roll back.

**Cost.** Work that leaves its rollback to another thread or task must repeat it, or take the error.

**Why the tests missed it.** Every driver rolled back from another thread than the work's, and expected success.

**Tests.** `watchdogs.work_succeeds_after_a_rollback_only_if_that_was_its_own`, and the next case.
