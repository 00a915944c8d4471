# Starved coordinators lost their leases

**Found by** `scripts/starved`, one run of which lost 12,717 leases. Its logs were gone. Eight more such runs lost none, nor did three with starved nodes or outages. With only the benchmark's four coordinators
on one core, beside 40 busy loops and at 3,000 arrivals a second, two runs lost 10,002 and 9,058. I logged each heartbeat, at the node and then in the client.

| Cause | Fix | Test |
|---|---|---|
| The client served its whole inbox before it sent a heartbeat, and the answer joined the end of the next. Heartbeats came up to 8 s apart, and echoed readings up to 23 s old | The inbox is served in slices of 5 ms, with heartbeats between them. Their answers and the signs of life pass it | `heartbeats_and_their_answers_pass_a_backlog` |
| A reply from that backlog replaced a newer reading, once that was 0.2 s old | Only the answer to a later call can take a reading back | `a_reading_goes_back_only_for_a_call_that_was_made_after_it` |
| The task that [shows the application to be alive](busy-runtime.md) waited up to 20 s in its run queue, so a busy application counted as hung | The runtime's own count of busy time is a sign of life too | `a_runtime_that_works_through_a_long_queue_gives_signs_of_life` |
| The application's tasks spent up to 7 s stepping the coordinator themselves, with no sign of life | A worker that the client holds up is a sign of life too | See below |
| The inbox's and the timer's loops waited only for a `Notify`. While that was always ready they never yielded, and no socket was read for up to 10 s | They yield every 5 ms | `heartbeats_and_their_answers_pass_input_that_keeps_coming` |

**Measured.** Single runs on a busy machine, in which each coordinator's threads get about 1 to 4% of a core and fall tens of thousands of transactions behind.

| Busy loops | Leases lost before | With the first three fixes | With all |
|---|---|---|---|
| 40 | 10,002 and 9,058 | 7,190 and 6,404 | 1,248 and 859 |
| 30 | | | 0 |
| 20 | 1,551 | | 1,262 and 828 |

**Wrong guess.** I took the inbox for the whole cause. With only that fixed, 16,687 were lost.

**Two regressions,** both found by an independent check of these fixes, and mended after the runs above. One more run beside 40 busy loops then lost 2,402.

- I had also limited a tick to 256 timers. A timer that is 0.5 s late is put off, so with 100,000 calls open each was late again at its turn, and none ever timed out. The limit is gone, and a timer is put off only once: `every_call_times_out_although_every_tick_is_late`.
- A step counted as a sign of life from any thread with the runtime's handle, so a blocking task that read `stats` kept a hung application's locks: `a_blocking_task_is_no_sign_of_life`.

A third check showed that the second was [only half mended](hung-application-signs.md).

## What still lost leases

I had taken ticks, which pass over all open calls, for the cause. A trace of each heartbeat and each slow step, beside 40 busy loops, did not bear that out: no tick took over 0.8 s, and most slow steps were others.
A thread there runs for about 4 ms and then waits for up to 0.4 s, often while it has the coordinator.

| Cause | Fix | Test |
|---|---|---|
| While the application's thread worked through the backlog, the client's own waited up to 4 s for the coordinator. It was also the one that wrote heartbeats and read their answers | The heartbeats' connections are on a thread that never waits for a coordinator. Whoever has that sends what is due, after every slice | `heartbeats_go_on_in_full_while_a_worker_of_the_application_is_held_up_by_a_backlog` |
| A worker gave its sign of life only once it had the coordinator, so it was silent while it waited for that | It is noted as held up for all of the wait | The same |
| A round of heartbeats took over 0.3 s, which was a silence, whose end brought another round at once, to every replica. Those rounds used up the processor time | Only a silence of one and a half intervals brings the next round forward | `a_short_silence_of_the_application_brings_no_more_heartbeats` |

**Measured** with the tracing on, in runs of 50 s on a busy machine. Those beside 60 and 80 loops ran at the same time, each on a core of its own.

| Busy loops | Leases lost before | After |
|---|---|---|
| 40 | 5,405, 0 and 17,374 | 0 and 0 |
| 60 | 15,531 | 0 and 0 |
| 80 | 51,568 | 15,088 and 11,662 |

The build of the last column still missed a worker's first wait for the coordinator, which one of its losses showed.
With that mended, on a busier machine, untraced runs lost 5,188 and 0 beside 40 loops, and 7,592 and 0 beside 60. Three traced ones beside 60 lost 586, 0 and 0.
In that loss heartbeats and their answers were on time, and the application's thread gave no sign for over 4.5 s while it was outside the client. I take the benchmark's task below for the cause, which ran for up to 4.9 s in
those runs, but the trace did not name it.

## The benchmark's own loop, and the limit

The benchmark's task that starts arrivals did not yield while it was late, once for 5.9 s. Its runtime then ran no other task, and rightly counted as hung. That was the benchmark's bug. Such a loop now yields
every 128 rounds: `a_loop_that_is_late_lets_other_tasks_run`. A runtime also [shows more of its tasks](busy-runtime.md#tasks-that-block) than it did.

With both changes, two runs of 50 s beside 40 busy loops and one beside 60 lost no lease. Of the three runs of the older build at the same time, one lost 4,172. In two later pairs, beside 60 and 80 loops, neither build lost any, but both committed two to three times as much, so they were less starved. So few runs do not show that none can be lost.

What is left is no bug of the store. A starved process keeps a lease on two conditions:

- It makes a round trip in each fifth of the lease, as P5 asks. Beside 80 loops a thread waits about a second for each turn, which is too long for a lease of 5 s.
- No one task keeps the application's runtime from all others for most of a lease, by the clock and not in processor time. On 2% of a core, 0.1 s of work without a yield takes 5 s, and is a hang.

A longer lease meets both.

[starved-nodes.md](starved-nodes.md) has the nodes' side.

**Cost.** One more thread in each process that has a client. An idle client wakes twenty times a second, not ten. The client needs tokio 1.49.
