# A hung Rust application kept its locks

**Found by** an independent check of the [fixes for starved coordinators](starved-coordinators.md). All of a runtime's workers were deadlocked, while a loop in `block_in_place` read `stats` once a second. A rival still waited after 25 s.

**Cause.** Any step of the coordinator counted as a sign of life, on a thread that had once been a worker. `block_in_place` hands the worker's role to another thread, and the mark stayed.

**Fix.** No thread is marked. A call counts only once the client has held it up for 5 ms, and only if its thread is a worker at that moment. Tokio shows that by whether it puts off the wake-up of a task that yields.
Its docs do not promise this, so two tests hold it to it.

**Rejected.** Counting any step behind a full inbox, since a blocking loop can fill it. `worker_index`, which by its source names a worker within `block_in_place` once that calls `block_on`.

**Two signs were dated too late,** both found by reading.

- The runtime's busy time is read every 0.1 s, and a change counted from that reading. So leases counted from up to 0.4 s after the last task. It now counts from 0.1 s earlier, which makes that 0.3 s again.
- A sign of life given to `on_behalf` counted from when it had passed the client's backlog, so a dead application's lease was longer by that wait.

**Tests.** `a_worker_that_has_turned_to_blocking_is_no_sign_of_life`, `a_blocking_task_is_no_sign_of_life`, `a_hung_runtime_loses_its_locks_although_a_former_worker_keeps_the_client_busy` and
`a_sign_of_life_is_no_newer_for_having_waited_behind_a_backlog`.

**A gap,** found by a check of this fix: every worker spun on `stats` without yielding. Such calls are often held up for 5 ms, by each other or by the machine, so the locks were kept.
A worker's calls now stop counting once it has made 2,000 with no break between tasks: `a_task_that_keeps_calling_is_no_sign_of_life_until_it_yields`.
I rejected counting only waits behind a backlog, since a starved application also waits long for the coordinator itself.

**Another,** found by an independent check of the clients: workers that spun on `put` or `begin` kept their locks for all of 12 s. Only calls that wait for the coordinator were counted, and a `put` does so once in 4,096.
Now every call counts, and for each task apart. Beside the 2,000, 16 calls that take over 50 ms without a break are a loop too, so a slow one no longer puts off the lease's end for long: `a_loop_of_calls_that_need_no_answer_is_no_sign_of_life_however_slow`.

**Cost.** Each call reads the clock once more. That is on the checkout's path, and was not timed.
