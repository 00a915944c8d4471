# A young lease was first renewed half an interval late

**Found by** an independent check of leases. All nodes stood still for 3.75 s, and a live holder lost a lease of 5 s.

**Cause.** A transaction younger than half an interval is left out of a heartbeat, and the next came a whole interval later.

**Fix.** The shard gets another heartbeat when the first of those is an interval old, if it is still open then.

**Test.** `p5_a_young_lease_outlasts_a_standstill`.

**Cost.** Up to twice the heartbeats from a coordinator that keeps beginning transactions which outlast an interval. Short ones cost nothing.
