# A late copy of a refused first lock took its row

**Found by** the simulator, in one `small` seed of 3,000. It has not been seen on real processes.

**Cause.** A transaction whose only request was refused sends no rollback, since it has nothing in the store. If a relay had doubled that request, the copy could still be granted.
Nobody renewed its lease, so P4 held. But a failed call should keep nothing.

**Fix.** The replica remembers its refusals for 2 to 4 s, also into its next term, and turns a copy away. By then a copy is too stale to open a record. A relay's copies all go to one node,
and a coordinator that has itself sent the request twice does roll back. Always sending the rollback was not tried: that is a log entry for every refusal, which an overloaded shard cannot afford.

**Test.** `a_late_copy_of_a_refused_first_lock_takes_nothing` and `a_refused_first_lock_stays_refused_in_the_replicas_next_term`.

**Cost.** One entry in a hash table for each refusal. A coordinator whose refusal was lost asks again under a new identity.

**The memory ran over.** It is bounded, so a copy that came after more than 28,000 other refusals of its shard still held its row for one lease. This was found by reading. Now the replica keeps each coordinator's highest reading
among the refusals that it has forgotten, and answers `Stale` to its openings up to that. One floor for the whole shard would be simpler, but on a sale night it would shut out every caller whose round trip is longer than the memory lasts.
So that is used only past 7,000 coordinators. `a_refusal_is_remembered_however_many_follow_it` shows both. It costs one more lookup for each opening, which is on the checkout's path and was not timed.
A request that is as old as a forgotten one of its own coordinator starts over once.
