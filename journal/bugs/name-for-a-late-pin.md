# A name was accepted for a snapshot that could never be read

**Found by** an independent tester (a model), in this journal's own account of named snapshots.

**Cause.** A coordinator also pins a timestamp whose history has gone. The meta group's leader knows which pins came in time, but its successor took every logged pin for such a one. It accepted a name, whose reads then failed as too old.

**Fix.** From format 7 on, a logged pin lists those of its timestamps that came too late.

**Not chosen.** Dropping such pins would be unsafe: a new leader does not know that a hold's snapshot has been pinned throughout, and would drop its resumer's pin. Trusting no logged pin would refuse sound names after every election.

**Why the seeds missed it.** By reading, it takes a pin of a dead timestamp, an election and then a name for that very timestamp.

**Test.** `a_new_leader_gives_no_name_to_a_snapshot_that_was_pinned_too_late`.
