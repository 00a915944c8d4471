# The purge metric vouched for a node that still had the row

**Found by** an independent tester (a model), on real processes. One node was cut off, and a row was deleted. That node's `leasehold_purge_timestamp_seconds` passed the end of the row's history, while its table had the value.

**Cause.** The metric is the time at which the last whole pass began. A pass began on schedule, with whatever deletions and safe point the replica had.

**Fix.** A pass begins only while the replica is current. One that is overdue begins as soon as it has caught up, which also erases sooner after a return.
Reporting when the safe point last advanced was rejected: it does not advance in a cluster's first history window, and does advance while a replica replays old log.

**Cost.** A node that is cut off erases nothing meanwhile.

**Test.** `no_pass_vouches_for_a_replica_that_is_behind`.

**A second tester broke the fix.** The WAL's pass still ran during the cut, and the entries that the node then caught up on had the row. It now waits until no replica has been behind for a minute, so a shard without a majority puts off the purge of its nodes' WALs. The same test covers it.
Not tried: a replica that arrives by a move, whose log may have entries from before the last pass.
