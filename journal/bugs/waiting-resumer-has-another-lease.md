# A resumer that waited for memory had its client's lease, not its hold's

**Found by** a tester (a model), who paused a resumer while it [waited for a gateway's memory](waiting-resume-keeps-its-turn.md). 0.4.0 had no such wait.

**How it showed.** A hold had a lease of 60 s, and its webhook's client the default of 5 s. A pause of 9 s ended the resume, and with it the hold, whose `ttl` had passed.
The other way round, a silent webhook whose client had 600 s kept a hold of 5 s for that long, and could commit when it woke.

**Cause.** The gateway took on the hold's lease only when the resume had ended. It also counted that end as a sign of life, however long the application had been silent.

**Fix.** A resume that takes over 0.1 s tells the gateway its lease as soon as that is known. Its turn is renewed only up to the application's last sign of life.

**Why the tests missed it.** Their two leases were equal, and the simulator has no limit on a gateway's memory.

**Tests.** `a_resumer_that_waits_for_memory_survives_a_pause_within_its_holds_lease` and `a_silent_resumer_that_waits_for_memory_keeps_its_hold_only_for_the_holds_lease`.

**Cost.** One timer for each resume at a gateway.

## A cut while it waits

The next tester, a model too, lost a hold with a lease of 30 s in a cut of 8 s. The resume was its connection's first call, and the gateway capped TCP's wait between retransmissions only once a transaction had opened.
It now does so when the wait begins. The test is `a_resumer_that_waits_on_a_new_connection_is_pinged_soon_after_a_cut`.
