# The first listing after a cut showed a dead holder's row as locked

**Found by** reading. No node reached both shards and no coordinator was connected, so nothing could [bring the verdict](../shards-cut-apart.md). The first caller then did, but its listing had been answered already.

**Cause.** Listings did not wait for couriers.

**Fix.** `held` waits if it would show a holder whose primary does not answer, unless a courier has lately said that it is open. The caller is sent to ask.

The operator's `locks` waited too at first. But it is there to show what a shard has at this moment, above all during a fault, so it answers at once as before. It carries no verdict either, so in such a cut it lists a dead holder, with no lease,
until a client has called. That was judged to break no promise: the lock is still in the shard, and whoever wants the row gets it. And `locks` is how P4 is checked from outside, so one that waited, carried or filtered would hide a late or leaked lock.

**Test.** The story `p4_the_first_listing_after_a_cut_that_nobody_bridged_shows_no_dead_holder`, `a_listing_shows_the_live_holders_of_a_cut_off_primary_and_no_dead_one`
and `a_primary_that_nobody_reaches_delays_a_listing_only_for_a_moment`.

**Cost.** While nobody reaches a primary, each listing of its holders' rows on other shards takes 0.25 s. While couriers keep bringing its answers, one may take up to 2 s. After either it lists the holders that are left.
