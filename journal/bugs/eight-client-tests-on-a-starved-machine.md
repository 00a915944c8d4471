# Eight client tests failed on a starved machine

They failed in one CI run of 0fed8865, at a load average of about 200 on 32 cores. None shows a broken promise, and no client or server was changed.
Three tests no longer assume a speed. The other five were [mended later](seven-tests-that-assumed-a-speed.md). [Four others](client-tests-on-a-starved-machine.md) had failed like this before.

"Repeated" means that a delay or a fault put in on purpose gave the same failure on 8f70c728, through the Go driver or in pytest. That shows a sufficient cause, but not that it was the one in CI.

## Changed

| Test | Cause | Repeated | Change |
|---|---|---|---|
| `holds.a_hold_outlives_its_gateway_and_its_resumer_keeps_it` | A timeout names no holder if the shard does not answer the last try within 0.2 s, as [documented](../../docs/errors.md). The wait of 3 s took 3.45 s. | Replies held for 0.5 s: 3 of 3 failed, and now 0 of 3 | It waits again, at most twice, if the holder is unnamed and the call took those 0.2 s more. It still requires the holder and its name. |
| `holds.a_hold_that_nobody_resumes_is_handed_on` | A detach with a `ttl` of 0.2 s took 1.5 s. It rightly gave no handle for a hold that had ended. | 0.55 s added each way: 3 of 3 failed, and now 0 of 3. None failed with 0.15 s. | It tries 1 s and then 5 s, but only after a failed detach that outlasted its `ttl`. |
| `test_asyncio_holds_many_transactions_open_and_cancels_cleanly` | 300 transactions queue for one row with the default `lock_wait` of 30 s, so each had 0.1 s. | 0.11 s added to each, in one run of each version: only the old one failed | `lock_wait` is 600 s. The later waits have their own limits, as before. |

## Left as they are

**`attempts.after_a_conflict_the_contested_row_is_locked_before_the_work_runs`, in Go.** A rival got the row during the third attempt, in a call that took 0.49 s.
Prelocks are only in the leader's memory, so a new leader knows of none, and no answer rests on one. With an election forced at that point, 2 of 2 runs failed in the same way, and 0 of 2 without it.
The CI log does not show whether a leader changed, so this cause is the least certain. The first guess was that the last try of a short wait counts as a call that does not wait, and so ends a prelock.
The code tells the two apart, and 50 runs with waits of 1 ms and 100 ms passed on busy cores. To excuse only an election, the case would have to know the shard's term.

**`leases.a_holder_that_pauses_for_less_than_its_lease_keeps_its_lock`, in Java.** The lease is 6 s and the pause 4.5 s. The lock call took 1.47 s in a new JVM, so the pause ended 6.0 s after that call began.
If no ping was echoed before the pause, the gateway had heard nothing for a whole lease. With the lock's answer held for 1.5 s or 1.7 s, 1 of 4 runs failed, and 0 of 4 without that. A shorter pause would test less.

**`holds.a_second_detach_whose_answer_is_lost_leaves_one_handle_that_works`, in Python.** Only read. The client's `timeout` is 2 s, so that it soon leaves the gateway that is cut off. It then gave up the healthy one as silent too.
The case's first detach, with no fault, had taken 2.06 s. A longer timeout would only move the limit.

**`tls.mistakes_are_named`, in Java.** Only read. The client waits 3 s for the probe that explains a failed connection, and otherwise gives gRPC's error as a transient one.
The call ended after 3.4 s, and the gateway logged the probe's alert in about its last 0.3 s. A case that asked again could hide [an earlier bug](java-refused-certificate-unnamed.md) with the same symptom.

**`test_new_transactions_leave_a_silent_connection_and_open_ones_finish_on_it`.** Only read, and pytest keeps no transcript. It allows three connections and saw four, of which all but one had been closed.
The session dials once every 0.25 s while a stream is unheard for over 2 s, or while an open transaction is stuck and no detour has answered. So the count grows with any delay. A higher bound would test less.
