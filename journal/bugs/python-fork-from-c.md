# Two pre-forked Python workers both had one hold

**Found by** an independent tester, a model, under uWSGI. A webhook that reached two workers ran in both, and the first one's commit failed.

**Cause.** Run ids came from a generator that was seeded at import, and again in Python's fork hook. A fork from C runs no hooks, so every worker drew the same ids, and the store took a rival's `resume` for a repeat.

**Fix.** The generator belongs to a connection, which no two processes use. A transaction draws its id when it first opens a stream, so one that was created before a fork is safe too.

Running the other fork tests with libc's `fork` showed a second bug. The hook was also what [kept a child from cancelling its parent's calls](python-fork-under-asyncio.md), so a child that left `asyncio.run` rolled back the parent's transactions. Each cancellation now checks the process id.

**Why the tests missed it.** They all forked with `os.fork`.

**Tests.** `test_workers_that_were_forked_from_c_do_not_share_a_hold` and `test_it_works[fork_under_asyncio from C]`.

**Cost.** One seeding for each connection.

## A child was refused although every client was closed

The wait for gRPC's threads to end was in the hook before the fork, which does not run. Now the last `close` waits too.

I had feared a garbage collection in each such call, which took 110 to 200 ms on a busy machine. But gRPC stopped without one in 1 to 31 ms, so there is one only after 0.1 s.

**Cost.** Those milliseconds. If gRPC ran before the client's first call, `close` does not wait. If the application starts it later, one `close` waits for 2 s in vain.

**Test.** `test_a_child_forked_from_c_after_closing_works`, which was expected to fail.
