# A late copy of a refused first lock takes its row (open)

**Found by** the simulator, in one `small` seed of 3,000. It has not been seen on real processes.

**Cause.** A transaction whose only request was refused sends no rollback, since it has nothing in the store. If the network or a relay has doubled that request, the copy can still be granted.
Nobody renews its lease, so the row is free when that ends, and P4 holds. But a failed call should keep nothing.

**Not fixed.** Always sending the rollback would cure it. That is a log entry for every refusal, which an overloaded shard cannot afford, so it was not tried. A leader that remembered
its own refusals for a few seconds, as it does other shards' rollbacks, looks right and has not been tried either.

**Test.** `a_late_copy_of_a_refused_first_lock_takes_nothing` is expected to fail.
