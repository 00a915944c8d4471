# A resumed hold delayed other handoffs at an election

**Found by** an independent check of the core. With somebody's hold resumed and past its `ttl`, a handoff across an election took 1.3 s longer, and across two it missed the 2 s.

**Cause.** A new leader takes a deadline that is 2 s past for [the sign of an outage](grace-after-outage.md). A resumed hold keeps its old deadline.

**Fix.** Such holds do not count. Their resumers' leases do.

**Test.** `p4_a_resumed_hold_past_its_time_delays_no_other_handoff`.

**Cost.** None.

## The same, just after the resumer had ended

**Found by** an independent check of the core. A coordinator with 4,000 holds that were long past their `ttl` was paused, and a split forced an election as its leases ended. Two trials of 12 missed the limit, by up to 0.05 s.

**Cause.** A hold can be rolled back in a later entry than its resumer. A leader that was elected between the two saw the hold's old deadline, and no resumer.

**Fix.** No hold counts that has ever been resumed.

**Test.** `a_hold_whose_resumer_has_just_ended_is_no_sign_of_an_outage`. I first tried 93 timings of two stories, and none showed it: with so few transactions, both ended at once.

**Cost.** None. The live leases that an outage endangers are still its sign.
