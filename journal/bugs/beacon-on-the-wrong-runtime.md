# After its first runtime, a Rust client watched the wrong one

**Found by** an independent tester (a model). A program connected on one runtime and dropped it, read a row on a second that then idled, and served checkouts on a third. After 30 s they expired.
And if a named watch called first, from the client's own thread, a hung application kept its locks for good.

**Cause.** The watchdog's one beacon went to whichever runtime called first after the shutdown, and stayed there.

**Fix.** From then on each runtime that calls gets a beacon, except the client's own. The application hangs only if none answers.

**Rejected,** on paper. Moving the beacon to the latest caller, or only when it is late: a checkout may make its last call before the idle runtime does.

**Why the tests missed it.** They had one runtime after the first.

**Tests.** `a_runtime_that_has_called_once_and_is_idle_does_not_speak_for_a_healthy_one` and `a_call_from_the_clients_own_thread_hides_no_hang`.

**Cost.** After such a shutdown each call takes a mutex, and one healthy runtime that has called hides another's hang.

## Open: a runtime whose last call came before the shutdown

An independent check of the fix (by a model) connected on one runtime, locked on a healthy second, dropped the first, and read once on a third that then idled.
The second made no call for `hang_timeout` plus the lease, and its commit was `Expired` in three runs of three. Without the read, both of two runs committed.

**Cause.** A runtime that calls while the first lives gets no beacon, so the idle one has the only one. No fix was tried.

**Test.** `a_healthy_runtime_that_locked_before_the_first_shut_down_keeps_its_locks` is expected to fail.
