# A hold outlasted its latest ttl after a slow detach

**Found by** two independent testers (models), on real processes.

**How it showed.** A detach with a ttl of 20 s waited 10 s for a lock. Its resumer detached with 1 s. The hold could be resumed 4 s later, and its seat stayed locked for 20 s. At a gateway of 0.5.0, nothing had to be slow.

**Cause.** The four gateway clients started a late detach's ttl again with a plain `ExtendHold`, and no later detach shortens an extension. A gateway of 0.5.0 tells no time left, so there every detach counted as late.

**Fix.** `ExtendHoldRequest.restarts` asks for the restart that Rust and `Finish` use. The clients give a `ttl_ms` of 1 with it. A gateway of 0.5.0 ignores the flag, and so only tells whether the hold still lasts.

With that alone, `a_late_answer_vouches_for_no_hold_that_has_run_out` failed. A restart counts from the coordinator's last reading of the shard's clock, which with a long lease may be as old as the detach. `Finish` had the same gap. So the Rust client restarts twice, and the first answer brings a new reading.

**Cost.** A late detach takes one more round. At a gateway of 0.5.0 a late detach's ttl is not started again, as with 0.5.0's clients.

**Test.** `holds.a_slow_detach_does_not_keep_a_later_one_from_shortening_the_hold`. No case had detached again after a slow detach.
