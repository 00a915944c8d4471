# A leader with late commits expired a holder that reached it

**Found by** an independent check of leases, with a leader whose link was full of large writes and a holder that reached only that leader.

**Cause.** A leader's only answer to a heartbeat waited for the log. Without an answer the coordinator had no fresh reading of the lease clock, so the heartbeats that did arrive renewed nothing.
Replacing a congested leader had hidden this from the original script, but two stalled followers still showed it.

**Fix.** A leader whose answers have waited 0.3 s also notes heartbeats, as a follower does: it answers `Noted` at once, and sends the note to its followers for its successor. `Renewed` still waits for the log.

**Test.** `p5_a_leader_whose_commits_are_late_still_renews`.

**Cost.** Three more messages for each heartbeat while commits are late.
