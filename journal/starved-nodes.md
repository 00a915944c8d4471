# On starved nodes no lease expired for minutes

**Found by** `scripts/starved`, on a core that it shared with a simulator. One handoff came 90 s late, and one audit had 40 violations with rows still locked.

**Traced** with `--hogs 70` on one core of a busy machine. Nodes stalled for up to 5.5 s, and leaders served for 0.1 to 1.5 s each. Three runs had handoffs 20, 66 and 129 s late.
One audit had 60 violations. It lists five locked rows for each of the 12 shards, and the 20 that it printed were all such rows. Their holders had given up, and their leases had run out.
One shard logged its first expiry for a minute once a leader had lasted 3.4 s, and no lock was left when the busy loops ended. The other two audits began on a quieter cluster, and had no violation.

**Cause.** A leader that finds a lease overdue by 2 s takes it for [an outage](grace-after-outage.md), and expires nothing for 1.5 s. No leader lasted that long, so the lease was overdue for the next one too.

**Fix.** Followers pass their notes to every replica, not only to the leader. So each replica counts the time in which its group has had a leader, in moments of 0.1 s, and a stall or a gap adds only one.
The long grace spares only the leases that still ran 1.5 s of such time ago. The first leader after an outage waits as long as before, and every leader still waits 0.2 s.

**Test.** `p4_leaders_that_keep_failing_after_an_outage_expire_a_lease`, in which a live holder's heartbeats lie with one follower throughout.

**Rejected.** Counting the grace from the first leader after the outage: a second outage would use it up. Having each follower say when it has sent all its notes: a dead one never would.
