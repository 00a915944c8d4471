# A scan failed at the rows of thousands of dead holders across a cut

**Found by** an independent check of [couriers](../shards-cut-apart.md). With 9,000 dead holders the first scan failed as unavailable after 10 s, and the next took 3 s.

**Cause.** A coordinator was given 64 errands in each round of 0.5 s, however quickly it did them. That bound is for a primary that nobody reaches. It also kept such rows locked long past the lease and 2 s.

**Fix.** Each answer earns its courier more errands to the same primary at once: two until 256 are under way, and then one.

Handing each waiting read its own holders in growing batches was the first plan. A thousand scans of the same rows would each have been sent for all of them.

**Test.** `a_scan_gets_past_thousands_of_dead_holders_whose_primary_is_cut_off`.

**Cost.** While a cut is being bridged, about one errand a second for each open holder that the shard has to ask about. Nothing if no answers come.

[One scheduler with batches](../batched-errands.md) has since replaced this way of sharing out errands.
