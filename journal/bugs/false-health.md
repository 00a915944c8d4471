# `status` and `/ready` called a node well that was cut off or far behind

**Found by** an independent check of the operator's tools. With one node cut off from its peers, `status` said healthy, and the next planned stop was an outage. A node that lacked 40 MB of log answered `/ready` 18 s early.

**Cause.** `status` counted any replica within 20,000 entries as ready, also one that knew no leader. A follower could not know its own lag, since a heartbeat's commit index is cut down to what the follower has.

**Fix.** Heartbeats also carry the leader's own commit index. A follower is *current* while it has applied what was committed 3 s ago. Both `status` and `/ready` go by that, in place of the count of entries.
A replica that knows no leader while its group has one is `cut_off`.

**Test.** `a_follower_is_current_only_while_it_has_what_its_leader_has_lately_committed`.

**A bug of the fix.** An independent check of it found that a follower went on waiting for an entry which a repair had given up, and so stayed unready. It now forgets an
index above its leader's. The test is `it_does_not_wait_for_an_entry_that_an_unsafe_recovery_has_given_up`.

**Cost.** A few bytes in each Raft heartbeat. A returning node is ready a heartbeat later.
