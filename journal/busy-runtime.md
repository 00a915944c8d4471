# A busy Rust application lost its leases

**Found by** an independent tester of leases. With 2,000 tasks that each had a turn every 3.8 s, a 5 s lease expired. A tester of the clients found the related hang: once the runtime
that had connected a client was shut down, every call waited for ever.

**Cause.** The timer, the inbox and each socket were tasks on the application's runtime, so one renewal waited in its run queue several times.

**Fix.** They run on a runtime that the process's clients share. A hung application must still lose its locks, so one task stays behind and gives a sign of life every 0.1 s. While none comes, heartbeats renew only
up to the last, as they do for a gateway's applications. So the lease needs one turn of the application's runtime, and not several.

**Rejected.** Moving only the timer and the heartbeats' connections. A commit would then time out as unknown while its answer lay in a socket that the busy runtime had not read.
Stopping heartbeats altogether after some silence would add that silence to the lease.

**Open.** Another independent tester lost a 5 s lease behind a queue of tasks that each blocked for 150 ms. The task that gives signs of life waits in that queue, and tokio publishes a worker's busy time only every 61 tasks.
I found no stable interface of tokio's that shows each task's end, and built no fix. A thread's processor time would not do: blocked tasks use none, and a hung one that spins does.
`a_runtime_that_works_through_a_few_long_tasks_gives_signs_of_life` is expected to fail.

**Tests.** `client_runtimes.rs`: a busy runtime, a hung one, and one that has shut down.

**Cost.** Each call crosses between two runtimes, and an idle client wakes ten times a second. [checkout-cost.md](checkout-cost.md) has the timings.
