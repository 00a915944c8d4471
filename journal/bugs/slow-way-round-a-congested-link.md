# A live lease ended while a leader found its way round a congested link

**Found by** `sick` seeds 164000581 and 164011536.

**How it showed.** A holder reached only one follower, whose link was congested. That follower was then cut from the leader, although the third replica reached both. It noted every heartbeat, and the lease expired.
In a story with a lease of 2 s, 8 of 48 such cuts ended it.

**Cause.** A congested link gets up to 1 s more before it is doubted, since relaying adds to its queue. The follower heard no peer for that long, so it counted as left behind and kept its notes.

**Fix.** Raft's heartbeats, their answers and noted heartbeats of up to one packet also go through the third replica once the link has brought no answer for 0.3 s. Entries and padding wait as before.
With 0.15 s, as for a sound link, the story lost no lease either. I chose the value that adds less.

**Test.** `a_lease_is_kept_through_a_congested_follower_that_is_cut_from_its_leader`.

**Cost.** While a congested link has such a gap, those messages are sent twice.

A larger note, of some hundreds of transactions, still waits until the link is doubted. No test has shown a lease lost by that.
