# A slow courier held up other tenants' reads and handoffs

**Found by** reading [the scheduler of errands](../batched-errands.md). While two shards were cut apart, a courier that took 0.45 s over each errand kept its place, and all others waited as long.

**Cause.** Nobody else was tried until the courier took 0.5 s.

**Fix.** While its trips take 0.1 s or more, each round also tries eight of the callers that wait. One that answers in half the time takes its place.

**Why the tests missed it.** The delay is within the 2 s of a handoff, so no check fails.

**Test.** `a_slow_courier_does_not_hold_up_another_callers_read`.

**Cost.** Up to 16 more small errands a second for each silent group, while its courier is slow. A courier's first slow trip can still delay a handoff by 0.5 s, as its death does.
