# Java checkouts in `CompletableFuture`s deadlock each other

**Found by** an independent tester (a model), on real processes of 0.5.0.

A stage started 20 checkouts of one row with `runAsync`. 17 to 19 failed as `lock_timeout`, and the row stayed locked meanwhile. Of 3,000 checkouts of different rows, hundreds overflowed the stack. A plain executor avoids it.

**Cause.** Confirmed by a stack dump. The client waits with `CompletableFuture.get`, which runs the worker's other tasks meanwhile if that is of the common pool. So an inner checkout waits for the lock of an outer one.

**Fix.** Every wait is on a semaphore or a queue (`Countdown`). The wait does not tell the pool to add a thread, which fails past 256 of them: a call blocks its worker, as any other blocking call does.

**Why the tests missed it.** They used threads of their own, and virtual ones.

**Test.** `callsOnTheCommonPoolDoNotRunInsideEachOther`.
