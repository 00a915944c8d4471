# A voter with a very slow disk never elected anybody

**Found by** an independent check of disks. With syncs of 1.8 s on one follower and the leader dead, the other two never elected.

**Cause.** A candidate waited at most 1.6 s, and then began a new term, which threw away the vote that was being synced.

**Fix.** Each vote that comes too late lets its patience double once more, up to 25.6 s. Raising the limit for everybody would have kept a shard waiting that long after a flapping network.
Having the voter ignore pre-votes meanwhile would not work: a candidate that asks for pre-votes no longer counts real ones.

**Test.** `a_voter_whose_syncs_take_seconds_elects_a_leader`. In the original case a write now goes through after 36 s.

**Cost.** None unless votes come late.

**Later.** A candidate now [does count them](votes-thrown-away.md), so the failover takes two of the voter's writes.
In the original case, in a debug build on a busy machine, a write went through after 23 s. It took 13 s with that disk and no election. Those are single runs.
