# Large commits ended other applications' leases at a gateway

**Found by** following a lead: a small `get` had taken 4.2 s beside large commits. Twenty Python processes each committed 90,000 rows through a gateway with one thread, on a busy machine.
Holders with leases of 2 s expired there in four runs of four. Those at a second gateway never did.

**Cause.** `perf` showed that such a commit has two steps in the coordinator of 30 to 70 ms each. Three things put many of them before one ping, outside the [turns](work-buries-signs-of-life.md) that calls take.

| Cause | Fix |
|---|---|
| All the answers of one read from a socket were one input, so a dozen commits took their step at once | The batch ends with its slice, and the rest is the next input |
| A write, a look at a transaction and the advice for a retry each worked off the whole inbox, on the thread of the pings | They pass the inbox, unless it has input of their own transaction |
| The coordinator had a turn in each round of the runtime, and a ping needs about eight. Its deputy filled any gap, and held its mutex | After a turn of over 20 ms, the runtime has eight rounds without one, or the deputy rests for 20 ms |

With development builds, and the three fixes measured only together:

| Build | The gateway's share of a core | The latest ping | Runs that lost their holders |
|---|---|---|---|
| Before | 0.7 to 0.8 | 1.7 to 1.8 s late | 2 of 2 |
| After | 0.75 to 0.85 | 0.15 to 0.3 s late | 0 of 3 |
| After | 0.24 | 0.7 s late | 0 of 1 |

**Why the tests missed it.** The earlier run beside 30 such commits lost no lease, so nobody looked at its pings. The tests of turns had work only in the calls, and none in the coordinator.

**Tests.** `a_batch_of_notices_ends_with_its_slice_and_keeps_its_place`, `a_blocking_call_waits_only_for_its_own_transactions_input` and `the_application_does_not_wait_for_a_long_step_in_each_round`.

**Cost.** One look at the clock for each answer but a batch's last. That is on the checkout's path, and was not timed. A client whose own thread runs its engine may spend up to half its time in those rests, while every step is that long.

**Left.** One step is still not divided, and the limits on a transaction's size bound it. A small call still waits its turn behind the large ones, for 2 to 4 s in these runs.
