# A deaf replica kept a cut-off coordinator's locks

**Found by** an independent check of leases. Nobody could connect to one replica, which still dialled out, and a coordinator reached only that one. It could neither commit nor roll back, yet kept its locks.

**Cause.** The replica answered heartbeats with readings of its own clock and forwarded them one way, so no round trip involved the majority.

**Fix.** A replica that has heard no peer for the length of a failover keeps its notes to itself until it hears one. They then count from their arrival, for any lease that has no verdict yet.
Having the leader judge a note by its forwarder's last contact would have needed a new field, and an exception for outages.

**Test.** `p4_a_deaf_replica_renews_nothing`.

**Cost.** None.
