# Starved coordinators lost their leases

**Found by** `scripts/starved`, one run of which lost 12,717 leases. Its logs were gone. Eight more such runs lost none, nor did three with starved nodes or outages. With only the benchmark's four coordinators
on one core, beside 40 busy loops and at 3,000 arrivals a second, two runs lost 10,002 and 9,058. I logged each heartbeat, at the node and then in the client.

| Cause | Fix | Test |
|---|---|---|
| The client served its whole inbox before it sent a heartbeat, and the answer joined the end of the next. Heartbeats came up to 8 s apart, and echoed readings up to 23 s old | The inbox is served in slices of 5 ms, with heartbeats between them. Their answers and the signs of life pass it | `heartbeats_and_their_answers_pass_a_backlog` |
| A reply from that backlog replaced a newer reading, once that was 0.2 s old | Only the answer to a later call can take a reading back | `a_reading_goes_back_only_for_a_call_that_was_made_after_it` |
| The task that [shows the application to be alive](busy-runtime.md) waited up to 20 s in its run queue, so a busy application counted as hung | The runtime's own count of busy time is a sign of life too | `a_runtime_that_works_through_a_long_queue_gives_signs_of_life` |
| The application's tasks spent up to 7 s stepping the coordinator themselves, with no sign of life | So is each such step on a thread that has run that task | None of its own |
| The inbox's and the timer's loops waited only for a `Notify`. While that was always ready they never yielded, and no socket was read for up to 10 s | They yield every 5 ms | `heartbeats_and_their_answers_pass_input_that_keeps_coming` |

**Measured.** Single runs on a busy machine, in which each coordinator's threads get about 1 to 4% of a core and fall tens of thousands of transactions behind.

| Busy loops | Leases lost before | With the first three fixes | With all |
|---|---|---|---|
| 40 | 10,002 and 9,058 | 7,190 and 6,404 | 1,248 and 859 |
| 30 | | | 0 |
| 20 | 1,551 | | 1,262 and 828 |

**Wrong guess.** I took the inbox for the whole cause. With only that fixed, 16,687 were lost.

**Two regressions,** both found by an independent tester of these fixes, and mended after the runs above. One more run beside 40 busy loops then lost 2,402.

- I had also limited a tick to 256 timers. A timer that is 0.5 s late is put off, so with 100,000 calls open each was late again at its turn, and none ever timed out. The limit is gone, and a timer is put off only once: `every_call_times_out_although_every_tick_is_late`.
- A step counted as a sign of life from any thread with the runtime's handle, so a blocking task that read `stats` kept a hung application's locks: `a_blocking_task_is_no_sign_of_life`.

**Open.** A third tester showed that the second of those is only half mended. The mark of a worker's thread stays when `block_in_place` turns it into a blocking one. No further fix was tried: counting a step only while
the inbox is full may do. `a_worker_that_has_turned_to_blocking_is_no_sign_of_life` is expected to fail.

**Starved nodes.** Beside 20 busy loops, one run each before and after these fixes lost no lease, and each had three handoffs over 2 s late. Two runs that also shared their core with a simulator had stalls of up to 3.6 s, and 600 and 800 elections.
One lost 75 leases, and the other's audit found rows still locked. Hardly anything committed late in either, and I did not trace them further.

**Left.** A tick passes over all open calls several times for each shard whose way it checks, and nothing else can use the coordinator meanwhile. In the run that lost nothing, ticks were the only steps of over 0.5 s, and took up to 1 s.
In one that lost leases, heartbeats and signs of life were both over 2 s late. I take such ticks for the cause, but have not shown it. An index of the calls by shard would shorten them.

**Cost.** An idle client wakes twenty times a second, not ten. A hung application's leases count from up to 0.4 s after its last task, not 0.3 s. The client needs tokio 1.49.
