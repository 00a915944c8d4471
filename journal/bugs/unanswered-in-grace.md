# A leader in its grace left heartbeats unanswered

**Found by** reading the trace of the `counting` seed 2321, in which four leaders in a row allowed the long grace.

**Cause.** A heartbeat that listed an overdue lease got no answer, since neither "renewed" nor "ended" was true yet. A coordinator that reached only that leader then had no new reading,
and its other leases counted from the last that it had. No run has shown one of them lost.

**Fix.** The answer is `Noted`.

**Test.** `a_heartbeat_that_lists_a_lease_in_doubt_still_brings_a_reading`.

**Cost.** None.
