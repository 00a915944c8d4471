# A resumer's commit failed as `too_old`, although it had been rolled back

**Found by** the simulator, in `sick` 3607014 and `stormy` 720062. It has not been seen on real processes.

**Cause.** The commit passed on a shard's `TooOld` as it came. In one seed a repair had aborted the hold, and another shard refused the prewrite before a heartbeat had brought the verdict.
In the other the resumer had slept until its verdict was collected. A webhook that hears `too_old` neither refunds nor repeats.

**Fix.** A resumer that hears `TooOld` before it has sent its commit request asks its primary. A verdict is reported as it is. A record that is gone was rolled back, so the call fails as `unavailable`, and the next
`resume` tells what is known of the hold. If the record was still open `too_old` stood, which was [a second bug](resumer-loses-its-snapshot.md).

**Test.** The stories `a_resumer_hears_that_a_repair_has_ended_its_hold` and `a_resumer_whose_verdict_has_gone_is_not_told_too_old`.

**Cost.** One more round trip for such a commit, which fails anyway.

**A false report.** In `sick` 3310884 the resumer called `rollback`, long after the hold had expired. That asks for the hold's verdict, which another resumer may have made a commit, so `too_old` is right.
The checker took it for a commit's error. It now accepts that one error from a resumer that never called `commit`, and only if the hold had a verdict by then.
