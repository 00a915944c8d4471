# A restart of all replicas ended leases an interval too soon

**Found by** an independent check of the core. All three nodes were down for 3.5 to 3.9 s, which a 5 s lease is promised to survive, and up to three holders in ten were expired.

**Cause.** A heartbeat to a paused node waits in its socket, but one to a dead node is lost. The next was due up to an interval after the nodes were back.

**Fix.** If every connection that a heartbeat took has broken, and one of its leases ends within three intervals, it is repeated after a twentieth of an interval.

**Test.** `p5_a_restart_of_all_replicas_costs_no_heartbeat`.

**Cost.** For those few seconds a coordinator dials a shard's dead nodes twenty times as often.
