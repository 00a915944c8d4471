# After its first runtime, a Rust client watched the wrong one

**Found by** an independent tester (a model). A program connected on one runtime and dropped it, read a row on a second that then idled, and served checkouts on a third. After 30 s they expired.
And if a named watch called first, from the client's own thread, a hung application kept its locks for good.

**Cause.** The watchdog's one beacon went to whichever runtime called first after the shutdown, and stayed there.

**First fix.** From then on each runtime that calls gets a beacon, except the client's own. The application hangs only if none answers.

**Rejected,** on paper. Moving the beacon to the latest caller, or only when it is late: a checkout may make its last call before the idle runtime does.

**Why the tests missed it.** They had one runtime after the first.

**Cost.** After such a shutdown each call takes a mutex, and one healthy runtime that has called hides another's hang.

## A runtime whose last call came before the shutdown

An independent check of the fix (by a model) connected on one runtime, locked on a healthy second, dropped the first, and read once on a third that then idled.
The second made no call for `hang_timeout` plus the lease, and its commit was `Expired` in three runs of three. Without the read, both of two runs committed.

**Cause.** A runtime that calls while the first lives gets no beacon, so the idle one has the only one. More generally, the client had one verdict for all its transactions.
So a healthy runtime hid another's hang, and an idle one that had only connected ended everybody's leases.

**Fix.** Each runtime that calls gets a beacon and a verdict of its own. A transaction hangs while all the runtimes do on which it has called. The one that connected stands in if none of those is left.

| Other rule, on paper | Why not |
|---|---|
| Only the runtime of its latest call | One read through a helper's idle runtime would end a healthy checkout |
| Always the one that connected too | A server that connects on its main runtime, and has one for each worker, would never show a worker's hang |

**What no rule can tell.** A transaction is a value, and moving it to another runtime runs no code. So one that was handed from an idle runtime to a healthy one looks hung until its next call.
And one that has called on both may be with either, so it keeps its locks.

**Tests.** `a_healthy_runtime_that_locked_before_the_first_shut_down_keeps_its_locks`, `only_the_transactions_of_a_runtime_that_hangs_lose_their_locks` and `a_call_from_the_clients_own_thread_hides_no_hang`.

**Cost.** Each call looks up its runtime and its transaction, and takes a mutex unless it is on the runtime that connected. That is on the checkout's path, and was not timed.
A program that blocks for longer than `hang_timeout` between two `block_on`s of a single-threaded runtime now loses its locks, even if it connected on another.
