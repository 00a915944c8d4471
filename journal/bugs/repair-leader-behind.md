# A repair's leader said that it was behind

**Found by** the drawn repairs of `raft_nodes/repairs.rs`, at seed 126 of a longer run.

**How it showed.** The good disk led and served, but reported that it waited for a snapshot. So its shard seemed to have no leader.

**Cause.** It remembered where its last leader's log began. Without a repair, no replica that is behind that point can win.

**Fix.** A replica forgets that point when it takes office.

**Test.** `a_good_disk_that_was_waiting_for_a_snapshot_leads`. **Cost.** None.
