# In TypeScript a watchdog in a race passed for the work

**Found by** an independent tester, which is a model. 0.5.0 has it too. The work is `await Promise.race([payment, watchdog])`, and the watchdog awaits `txn.rollback()`.

- If the watchdog then did something slow, such as an alert, and the payment won meanwhile, `run` ended well and nothing had committed.
- If it threw a transient error at once, `run` repeated the attempt, and paid twice.

**Cause.** A rollback was the work's own if a stack trace reached the block as it ended. V8 follows a `Promise.race` that is still pending, and gives it no frame.
So `txn => Promise.race([pay(), watchdog(txn)])` and `txn => helper(txn)` have the same trace, and no rule that accepts a helper can refuse a watchdog.

**Fix.** A rollback is [the work's own](../lease-signal.md#whose-rollback-it-was) only if the very function that the block was given calls it. Any other fails the block, and `run` does not repeat it.

**Cost.** Work that leaves its rollback to a helper now fails as `RolledBack`, or as `Unavailable` if it has given a hold back, until its own function calls `giveBack()` too. Go and Java ask the same of work that uses another thread.
A function from `bind` has no frame, so it needs an arrow function around it that makes the call. A rollback no longer takes an extra round of the event loop.

**Why the tests missed it.** The driver's payment won during the rollback, and never after it.

**Tests.** `watchdogs.a_watchdog_in_a_race_does_not_pass_for_the_work` shows both symptoms. The package's own tests have the other callers.
