# Verdicts that coordinators brought were hardly checked

**Found by** reading, after [a made-up verdict had stopped a shard](carried-timestamp.md).

**Cause.** `Question` and `Answer` had a way of their own into the shard, past the checks of all other requests. `Resolve` took the usual way, but nothing there looked at its values. So a shard
accepted values of any size, for a key twice, or with an answer that was meant for another shard. Two more faults were common to `Answer` and `Resolve`:

- A coordinator that stood still through a repair of its primary could bring a commit which the repair had taken back, after readers had been told that there was none.
- A limited certificate could make up the rollback of its own hold. If a resumer without limits had prewritten other keys there, those writes were dropped from a commit.

**Fix.** Both are ordinary actions, and all carried values meet the checks that the primary makes at the commit. In those two cases the shard takes the verdict only from the primary.

No fault was found in the order: a verdict leaves its primary only once it is committed, and a late copy changes nothing.

**Test.** `crates/core/src/shard/tests/couriers.rs`. Each of its tests has been seen to fail with its guard taken out.

**Cost.** In the two cases, 50 ms and a round trip between the shards. A commit from before a repair cannot be carried round a cut.
