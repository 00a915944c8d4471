# A shard with 600,000 open transactions kept changing leader

**Found by** [a run on real processes](../noted-heartbeats.md#the-last-two-in-slices), after an outage of 15 s.

**How it showed.** The shard had an election about once a second, for 14 s there and for over 30 s on slower cores. Each leader logged rounds of 50 to 135 ms of work, and then that it heard no majority.

**Cause.** Steps were measured in bytes, and a heartbeat is much work for its bytes: a transaction takes two or three, and a lookup in a large table. Each election had all buffered heartbeats sent and read again, which caused the next.

| Step | Before | Now |
|---|---|---|
| A leader reads buffered heartbeats | 131,000 lookups in a round | 8,192, or one message |
| It reads those that came while it was starting | All at once | As many, and the rest are buffered |
| A replica applies renewals | Up to 1 MiB in one entry | An entry ends after 8,192 |
| A follower passes its buffer on | All at once, ahead of its answers to Raft's heartbeats | In about 12 bursts at most. Each waits for the leader's echo of the last, or for 0.3 s |

**A first fix lost leases.** With only those changes one run of two lost 196. The leader that had been stopped now stayed in office, and only a *new* leader's grace lasted until it had read the buffer.
I did not trace that run, but a test then showed this cause. So the grace now also lasts after a stall, and goes by when a heartbeat first reached any replica. At other times no lease is judged that an unread heartbeat came in time for.

**Figures.** One shard, 30 coordinators, and two of three nodes stopped for 15 s. Nodes and coordinators shared three cores, in a build with `opt-level = 1`. The changes were not timed apart.

| Build | Elections in the next 30 s | Leases lost |
|---|---|---|
| Before | 19 | 0 |
| The first fix, twice | 0, 0 | 196, 0 |
| Now | 0 | 0 |
| Now, on 22 busy cores, with the stopped leader killed | 1 | 0 |

**Not taken.** Large buffers could go on the lane of snapshots, but its echoes are shared with those of Raft's heartbeats. Coordinators could send smaller messages, but each answer has them go through all their transactions.

**Cost.** No format changes. A shard with over 80,000 renewals a second logs more entries. A dead holder's lease ends later by as long as the leader takes to read its buffer, which is one round below 8,192 transactions.
A new leader still copies its table's directory and looks at every lease in its first round.

**Why the tests missed it.** Work takes no time in the simulator, and no test counted it for heartbeats.

**Tests.** Those in `raft_nodes/backlog/heartbeats.rs`, and `an_unread_heartbeat_puts_off_only_the_leases_that_it_may_renew`.
