# Live leases expired while two replicas were down

**Found** once before 0.4.0, on leases of 2 s. No record of that run was kept, so it is not certain that these were its causes.

**What did not show it.** With the third replica well, no lease was lost in about 7,000 drawn stories, nor in 55 minutes on real processes. Those had kills, pauses, boots and dropped packets in random orders, Rust and Python holders, and some had load.
Nor did a third replica that reconnects late. It showed in 2 of 1,000 stories once the third was briefly away too, for less than the lease less an interval, which is promised. One of them was a restart of 0.86 s.

**Causes.**

- Behind a gateway, a heartbeat renews only up to a sign of life that may be an interval old. [Later signs made up for that](standstill-behind-a-gateway.md) if a leader had answered, but not if a replica had only noted it.
- A heartbeat that a replica refused was soon repeated, but only if all three had refused. Beside two that were paused or had no power, it waited for its next turn, which could be just too late.

**Fix.** Later signs count for noted heartbeats too, by the same rule: only while they have no gap. And each replica whose connection breaks is sent the same heartbeat again, while the lease is running out. The silent ones get no more.

Live holders that expired on real processes, of eight in Python and eight in Rust, with one run of each build:

| Lease | Two replicas | The third | 0.4.0 | After |
|---|---|---|---|---|
| 2 s | Killed | Well | 0 and 0 | 0 |
| 2 s | Killed | Paused for 1.4 s | 3 and 0 | 0 |
| 2 s | Paused | Killed for 1.3 s | 2 and 2 | 0 |
| 5 s | Killed | Paused for 3.7 s | 1 and 0 | 0 |
| 5 s | Paused | Killed for 3.5 s | 4 and 6 | 0 |

**Why the tests missed it.** The simulator judged P5 without a majority only if nothing at all had struck one replica. It now allows that one a pause or a restart of the promised length, and a blackout draws one. `leasehold check` judged P5 only with a majority, and now also while one node of three is spared.

**Tests.** `crates/sim/tests/outages.rs` and `a_replica_that_is_down_is_soon_sent_the_heartbeat_again_and_the_silent_ones_are_not`. Against a revival, `later_signs_of_life_add_to_a_noted_heartbeat_only_up_to_a_silence`.

**Cost.** A coordinator keeps each shard's last heartbeat. While no replica answers, it dials a dead one 20 times an interval for the last three intervals of a lease.

## A lead that was no bug

A `Noted` for one part of a long heartbeat counts for the members of every part. A proof of notes says only that the coordinator was in touch at that time, and meant to renew that member up to its own sign of life. Any part shows both.
No lease is called held on it: that takes a `Renewed` for every part. To credit only one part would end leases that P5 promises.
