# A leader expired leases before their noted heartbeats had come

**Found by** a test of [the fix for dropped notes](../noted-heartbeats.md) on real processes. Two replicas were paused for 45 s while 200 holders reached the third. The old leader came back and expired all 200.

**Cause.** I did not trace that run. A story shows two ways: a leader's grace is 0.2 s, however much its follower has to pass on, and the follower sent its notes once, as soon as it heard a peer, whether or not its own connections were back.

**Fix.** The grace is 1.5 s for a leader that has stood still for over 2 s, or that finds a lease overdue by that much. And a replica that has heard nobody keeps its notes until a peer echoes something that it has sent since.

**Test.** `p5_notes_may_come_late_after_an_outage`.

**Failed attempt.** At first the leases that a repair had revoked counted as overdue too. The repair then waited 1.5 s for a new leader to roll them back, as the `stormy` seed 7500927 showed.

**Cost.** After such an outage a dead holder's rows come free 1.3 s later than they did.

**A second stall.** An independent check of the core stopped a leader for 3 s, let it run for 0.5 s and stopped it for 7 s, and it expired every live lease. A stall that began inside a grace got none, so that a leader which keeps
stalling would still expire something. Now a stall uses up only 150 ms of a grace, and one of over 0.7 s gets a new one: a shard with a majority has replaced its leader by then. The test is
`p5_a_leader_that_stalls_twice_waits_for_notes_twice`. On a leader that stalls again and again, an expiry can come one stall later than it did.

**A false alarm.** Each new leader allowed the long grace again, since it may not have had the notes. In the `counting` seed 2321 four leaders followed an outage within 3 s, so a lease that had
run out in a pause of 4 s was expired 4.4 s after the pause. The simulator looked only at the lease before the verdict, and reported P5. It now accepts an expiry after a silence longer than the lease, which P6 demands.

The `small` seed 200152 and the `stormy` seed 200345 showed the same for leases that had ended in other ways. So where an outage was followed by a run of leaders, each replaced within its grace, the simulator
looked at the lease before the second of them. The delay itself had no bound, and [a later fix](starved-nodes.md) gave it one. After that none of 4,600 seeds of five shapes needed this excuse, and it was taken out.
