# A cluster's first election counted as an outage

**Found by** the simulator's `sick` seed 3600790, in which a hold's rows came free 0.4 s late.

**Cause.** A replica that votes before it has had any leader [has seen an outage](short-outages.md), so the first leader expired nothing for 1.5 s. The hold ended meanwhile. That leader then restarted, won again, and began another long grace.

**Fix.** A vote for a candidate whose log has no leader's entry ends no outage. If it wins, nothing was ever committed, so no lease is older than it.

**Test.** `p4_a_clusters_first_election_is_no_outage`.

**Rejected.** Counting the time without a leader from the replica's start: one that has restarted has lost its notes, and cannot tell for how long its group had no leader.
