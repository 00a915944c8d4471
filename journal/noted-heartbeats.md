# Noted heartbeats were dropped before any leader had logged them

**Found by** an independent tester of leases. With two replicas down for 15 s the third answered every heartbeat, and the holder was expired when they came back. So was one whose
leader died after 13 s of commits that did not get through.

**Cause.** Replicas dropped their notes after 6 s. Each renews only a lease that the one before it kept alive, so the chain broke at its oldest end.

**Fix.** A note stays until the applied log is 3 s past it, and has been for 3 s. The second part is for a leader that follows an outage: its first entries are past every note, and it may die before it logs them.

**Test.** `p5_one_replica_keeps_a_lease_through_an_outage`.

**Cost.** A replica's notes grow through an outage, up to the 8 MiB that were always their bound. Past that the oldest go, and with them the leases, as `notes_bridge_an_outage_of_any_length` shows. Merging a coordinator's notes into
a first and a last arrival was not built: it would renew one that hears no replies.
