# An outage of about one lease ended live leases

**Found by** an independent check of the core. Two replicas were off the network for 5 s while the third answered every heartbeat, and holders were expired when the two came back. An outage of 8 s did no harm.
The same happened if the third replica restarted just as the outage ended.

**Cause.** A new leader knew of an outage only by a lease that was 2 s overdue. Otherwise it waited 0.2 s, and not the [1.5 s](grace-after-outage.md) that the third replica needs to reconnect, or a coordinator to send its next heartbeat.

**Fix.** A replica that has had no leader for over 1 s, or none since it started, and then votes in an election, has seen an outage. If it leads within the next 1.5 s it allows the long grace. So does a leader that has stood still for 1 s, where it used to take 2 s.
The vote tells an outage from the replica's own absence, during which P4 holds.

**Tests.** `p5_notes_may_come_late_after_an_outage_of_about_a_lease`, `p5_the_replica_that_keeps_a_lease_restarts_as_the_outage_ends` and `only_a_long_gap_that_ends_with_its_vote_is_an_outage`.

**Rejected,** on paper. The age of the log's last entry: a shard whose only holder is dead logs nothing either. Quicker heartbeats as a logged lease runs out: they do not help a holder that reaches only the third replica.

**Cost.** After an outage of over 1 s, or an election that takes as long, a dead holder's rows come free up to 1.3 s later than they did.
