# Seven client tests assumed a speed

**Found by** CI, at load averages of 200 and 240 on 32 cores. [Two](eight-client-tests-on-a-starved-machine.md) [entries](client-tests-on-a-starved-machine.md) have each failure and what was known of its cause.

## One was a bug of all four clients

When a connection fails before the gateway was ever heard, the client dials again to find out why. It gave that 3 s, whatever its `timeout`, and then called a wrong certificate or port transient.
A cold JVM on a busy machine needs longer, and so does a far gateway.

**Fix.** The probe gets its gateway's share of the `timeout`. In Go, Java and TypeScript that is never under 3 s, and in Python never over 20 s.

**Cost.** If a dial fails at once and the probe then hangs, as in a lookup of the name, the call waits for that share instead of 3 s. That is what a silent gateway costs.

**Test.** `tls.a_mistake_is_named_although_finding_it_takes_seconds`. `tls.mistakes_are_named` is unchanged.

## Six were mistakes of the tests

| Test | Its mistake | Now | Why it is as strict |
|---|---|---|---|
| `attempts.after_a_conflict_the_contested_row_is_locked_before_the_work_runs` | An election drops prelocks, as it may | It has a cluster of one node | Every assertion is the same. If it fails again, no election was the cause |
| `leases.a_holder_that_pauses_for_less_than_its_lease_keeps_its_lock` | With a slow first call, the silence was a whole lease | It warms the process up. It begins again if the lock and the pause took over 5.5 s of the 6 | The pause and the lease are the same. A round is dropped by its measured length alone, before its result is known |
| `holds.a_second_detach_whose_answer_is_lost_leaves_one_handle_that_works` | A `timeout` of 2 s gave up the healthy gateway too | The timeout and the lease are both 10 s, not 2 | The gateway is still silent, not reset, and the two sides still give up together |
| `test_new_transactions_leave_a_silent_connection_and_open_ones_finish_on_it` | The session dials four times a second for as long as it is unheard | It allows one more dial for each 0.25 s that the scene took over its 2 s | On time the bound is three, as before. All but one must still be closed. A second run, in which the session never dials, allows two at any speed |
| `watches.watches_that_open_together_share_their_calls_and_cost_no_lease` | The holder was in the busy process, which got no processor for a lease | The holder has its own process. No thread of the busy one may use a lease's worth of processor time | The bug was in the gateway and the nodes, which both still share. A client that blocks for a lease without using the processor would now pass. To tell that from starvation takes the time that a thread has waited for a processor, which not every kernel reports |
| `test_it_works[signal_handlers]` | All 400 calls had 60 s together. An error in a handler that ran in a finalizer stopped the timer | Each call has 60 s, and the timer is always set again | A hang still fails, with its stacks, and so does such an error, by its text. All 400 still have 60 s, or five times what plain calls take if that is more |

**No hang was found in Python.** The signal handlers' program ran over 2,200 times, eight at once on two busy cores. Half of the runs collected garbage after every five objects, and changed threads every 10 µs.
All ended, the slowest after 16 s, which is a quarter of the old limit at a third of the load.
