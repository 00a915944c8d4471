# In TypeScript a watchdog in a race passes for the work

**Open. Found by** an independent tester, which is a model. 0.5.0 has it too. The work is `await Promise.race([payment, watchdog])`, and the watchdog awaits `txn.rollback()`.

- If the watchdog then does something slow, such as an alert, and the payment wins meanwhile, `run` ends well and nothing has committed.
- If it throws a transient error at once, `run` repeats the attempt, and pays twice.

**Cause.** A rollback is the work's own if [a stack trace reaches the block](../lease-signal.md#whose-rollback-it-was) as it ends. V8 follows a `Promise.race` or `Promise.any` that is still pending.

The trace also errs on the safe side. It does not reach the block through a promise that has no handler yet, or two.
So a helper or `rollback().catch(…)` that the work awaits only later fails the block as `RolledBack`, where 0.5.0 ended well.

**Why it is open.** To refuse every trace through a race would also refuse the work's own rollback under a timeout. The caller has to say which it is, as with a separate call for watchdogs, and that changes the API.
Until then a watchdog should abort the block's `signal`.

**Why the tests missed it.** The driver's payment won during the rollback, and never after it.

**Test.** `known_issues.a_watchdog_in_a_race_does_not_pass_for_the_work` is expected to fail. It shows the first symptom.
