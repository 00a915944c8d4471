# Commits of one Node process's threads were out of order

**Found by** an independent tester, a model. A worker thread committed through one gateway, and the main thread then through another. Over half of the later commits did not get the higher timestamp.

**Cause.** The [highest commit](python-commit-order.md) was a module's variable, and each thread has its own.

**Options.** Only the last was built.

| Option | |
|---|---|
| Shared memory, passed down by `setEnvironmentData` | Misses the workers of a pool whose main thread never loads the package |
| Broadcast every commit | The messages pile up at a thread that sleeps in `Atomics.wait` |
| Workers always have the gateway ask the oracle | A round trip for every commit, and the main thread must still learn that there are workers |
| Each thread broadcasts a cell of shared memory, at its first commit and after another thread has joined | Needs no common parent, and sends nothing in the steady state |

**Fix.** That, with the channel's queue read at each commit. A new thread has missed what came before it, so for its first 50 ms it has the gateway ask the oracle. Commits that are further apart are in order anyway.

**Why the tests missed it.** None had a second thread.

**Test.** "the commits of a process's threads are in order, through any gateway".

**Cost.** Each commit looks at an empty queue twice, and loads one word for each other thread. That was not timed.
