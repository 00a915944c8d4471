# A leader that heard only small answers expired live leases

**How it showed.** `sick` 40003680 at 4b92809c. A holder that reached a follower in every interval lost its lease. That breaks P5, and commits nothing wrongly.

**Cause.** The holder was cut off from the leader, whose links lost packets of over 500 bytes. The follower's copies of its heartbeats were larger, and jammed the connection for heartbeats.
The answers to appends were smaller, and have another connection. So the link counted as working, and the leader kept its majority and logged the expiry.
A leader whose own heartbeats go unanswered transfers its group, but not to a node that has just failed as a leader. Here the only follower that it heard had.

**Fix.** A link was already tested with padding when its work was overdue. Now it also is when work has passed a heartbeat that is 0.6 s overdue. It then falls silent, and the leader can log nothing.

**What I got wrong.** I first tested after 0.15 s, as for work. The padding then jammed the link before the leader could transfer its group, and a shard with one dead replica stood still where it had gone on before.

**Test.** `a_lease_is_kept_through_a_follower_although_only_its_heartbeats_are_too_large_for_the_leaders_links`, and the planted bug `work_hides_lost_heartbeats`.
