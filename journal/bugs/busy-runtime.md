# A busy Rust application lost its leases

The design below has been [replaced](../client-engine.md), and what it left open is fixed.

**Found by** an independent check of leases. With 2,000 tasks that each had a turn every 3.8 s, a 5 s lease expired. A check of the clients found the related hang: once the runtime
that had connected a client was shut down, every call waited for ever.

**Cause.** The timer, the inbox and each socket were tasks on the application's runtime, so one renewal waited in its run queue several times.

**Fix.** They run on a runtime that the process's clients share. A hung application must still lose its locks, so one task stays behind and gives a sign of life every 0.1 s. While none comes, heartbeats renew only
up to the last, as they do for a gateway's applications. So the lease needs one turn of the application's runtime, and not several.

**Rejected.** Moving only the timer and the heartbeats' connections. A commit would then time out as unknown while its answer lay in a socket that the busy runtime had not read.
Stopping heartbeats altogether after some silence would add that silence to the lease.

**Tests.** `client_runtimes.rs`: a busy runtime, a hung one, and one that has shut down.

**Cost.** Each call crosses between two runtimes, and an idle client wakes ten times a second. [checkout-cost.md](../checkout-cost.md) has the timings.

## Tasks that block

**Found by** another independent check, which lost a 5 s lease behind a queue of tasks that each blocked for 150 ms.

**Cause.** The task that gives signs of life waits in that queue, and tokio publishes a worker's busy time only every 61 tasks.

**Fix.** Two more of tokio's figures are always current, and only a worker between tasks lowers them: the number of tasks, and the length of the queue that the workers share. A fall of either is a sign of life.
While the busy time stands still they are read every 10 ms, and an empty task is kept in that queue. So each task that ends shows, and each that comes from the shared queue.
Workers that have run 61 to 127 slow tasks turn to that queue every second task, so from then on any tasks show. So does a call to any client from another task than made the worker's last call. It is dated at that last call.

**Tests.** `a_runtime_that_works_through_a_few_long_tasks_gives_signs_of_life`, which now waits for each sign and has no time limit, `each_task_that_ends_is_a_sign_of_life`, `a_call_after_another_tasks_is_a_sign_of_life_as_old_as_that` and
`workers_that_keep_running_long_tasks_give_a_sign_of_life_every_few_turns`. The 0.3 s of a hung application have `no_sign_of_life_is_dated_after_a_runtime_has_hung` and
`a_hung_applications_lease_counts_from_at_most_300_ms_after_its_last_sign_of_life`.

**Cost.** A hung or blocked application's client wakes a hundred times a second. It was not timed.

**Open.** Tasks in a worker's own queue that block and then wait again, without ending or calling a client, show only once in 31 turns on a current-thread runtime. On any other they may not show in their first 61 turns.
The lease is lost if those turns take about as long as it does: 0.16 s or 0.08 s each, for 5 s. A hundred such tasks of 150 ms on one worker still lose it on real processes. `long_tasks_that_only_yield_give_signs_of_life_from_their_first_turn` is expected to fail.

By tokio 1.55's source, such a turn changes nothing that another thread can read through its stable interface. So those turns look like one task that hangs, whose locks must go.

| Rejected | Why |
|---|---|
| The length of a worker's own queue, or a hook on each poll | The application would have to be built with `tokio_unstable` |
| A thread's processor time or context switches | A task that hangs in a loop of sleeps has the same |
| A signal to the worker, whose handler reads the task's id | It interrupts the application's system calls |
| Waiting 61 turns before calling it hung | A turn has no longest time, so the 0.3 s would go |
