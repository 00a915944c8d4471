# Python reported a sale that it never committed

**Found by** an independent tester, which is a model, before any release had it. The work armed `create_task(after(30, txn.rollback()))`, paid, and cancelled that task. `run` returned with no commit, and the locks still held.
If the watchdog fired, or was a signal handler, `run` reported work that had been rolled back, as in 0.5.0.

**Cause.** A rollback was noted, as the work's own, when its coroutine was made. A handler runs on the block's thread.

**Fix.** It is noted when it begins, for [whoever runs it](../lease-signal.md#whose-rollback-it-was). A block that was given up also gives the transaction back as it ends, so it cannot stay open.

TypeScript erred the other way, and failed a block whose own rollback was awaited later or had a second handler. It now looks only at [who makes the call](raced-watchdog-passes-for-the-work.md).

**Cost.** On Python's main thread a rollback walks the stack, and so does the end of its block. Before Python 3.13, the functions on that stack with two arguments or more then keep their variables' values until they return. A commit pays nothing.

**Why the tests missed it.** Each driver made and awaited its rollback in one expression.

**Tests.** `watchdogs.a_watchdog_that_the_work_has_armed_counts_only_if_it_fires`, `watchdogs.a_rollback_was_its_own_however_the_work_waited`, and Python's `signal_handler_as_watchdog`.
