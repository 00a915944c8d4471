# A shard has no majority while a replica keeps an old store

**Found** by reading, when [old stores were first kept](../mending-ranges.md#old-stores).

**How it showed.** A replica that no log reaches has the only copies of some damaged rows, and nothing shows that they are current. It took no snapshot, so as to keep them. With one more replica down, the whole shard stopped.

**Cause.** A store could be set aside for a snapshot only while a log might still reach it, and was deleted once none could.

**Fix.** Any snapshot with holes sets the old store aside. If no log reaches that, its replica reads it like a peer's old store, and keeps it while it has older copies of lost rows. A move waits for it.
The replica reports that it will do so, and a leader that has no majority without it then sends the snapshot. If the store cannot be forked, the replica refuses that snapshot and takes its word back.

A leader with a majority still waits, since a replica can keep only one store aside.

**Cost.** Format 7. The node has both stores until the rows are given up.

**The rest.** The shard still waited during a split of it, if the replica had a store aside already, or if the rows belonged to a shard that was split off since. Now every replica [keeps its older copies](../older-copies.md), however many old stores it has had, so no snapshot waits for them.
`a_parent_serves_beside_a_dead_node_although_an_old_store_is_kept_for_its_child` tests that.

**Tests.** `a_replica_whose_old_store_is_kept_counts_towards_a_majority`, `a_shard_that_needs_both_of_two_old_stores_serves_and_keeps_them` and `an_old_store_that_is_set_aside_outlasts_restarts_and_a_drain_until_its_rows_are_given_up`.
