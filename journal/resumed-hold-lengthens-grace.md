# A resumed hold delayed other handoffs at an election

**Found by** an independent tester of the core. With somebody's hold resumed and past its `ttl`, a handoff across an election took 1.3 s longer, and across two it missed the 2 s.

**Cause.** A new leader takes a deadline that is 2 s past for [the sign of an outage](grace-after-outage.md). A resumed hold keeps its old deadline.

**Fix.** Such holds do not count. Their resumers' leases do.

**Test.** `p4_a_resumed_hold_past_its_time_delays_no_other_handoff`.

**Cost.** None.
