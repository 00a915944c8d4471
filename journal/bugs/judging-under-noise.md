# The simulator judged neither P4 nor P5 under noise

**Found by** reading. Any loss, any delay or copy over 10 ms, a story's held message, and the whole `slow` shape excused both promises, whichever messages were struck.
A commit that failed for another reason excused P5 from the moment that it was called.

**Fix.** The simulator notes each message that noise loses or delays, and only those excuse anything. Late copies excuse nothing.

| Promise | Is excused |
|---|---|
| P5 | If heartbeats of that coordinator and shard, their copies or their answers were struck in two fifths of one lease, if a resume took over a fifth under noise (the `small` seed 200547), or after the coordinator has sent a rollback |
| P4 | If a shard's messages were struck within 0.3 s of each other as the lease ended, or at all beside a node's failure. On disks that take up to 0.2 s to sync, also if a leader changed |

**What it showed.** The first 1,000 seeds each of `small` and `echoing` had no failure, with 247 locks freed and 202 kept through noise. Ten of 1,000 `slow` seeds missed P4, all on those disks, and all in runs whose
leaders gave up their shards as stalled. [lease-limits.md](../lease-limits.md) says why an election on such disks does not fit into 2 s.
