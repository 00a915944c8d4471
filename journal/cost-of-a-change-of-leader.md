# What a change of leader costs

## The problem

On the fleet half of a lost zone's refusals came just after the elections, and half just after the handovers. I expected the change itself to be slow, and meant to overlap its rounds.
The aims: no checkout over three times the usual p99 in a planned transfer, and none refused or over 1 s when a zone is lost.

## Where the time goes

Six nodes with TLS and their data in memory ran a sale night on 12 shards. A scratch build logged each step, and transferred one group every 2 s. These are at 12,000 a second, on two busy cores for each node, where a checkout took 13 / 35 ms.

| Milliseconds since the leader stopped taking calls | A shard, six transfers | The meta group, four |
|---|---|---|
| Its answers have left, and the successor is asked to stand | 2-9 | 1-4 |
| The successor has won, and coordinators are told | 5-11 | 3-12 |
| It has committed its first entry, and serves | 6-15 | 4-14 |
| It has a timestamp above the old ceiling, and commits | 11-28 | |

| Suspect | Found |
|---|---|
| The lock table's fork, its index and the leases | 0.4-0.8 ms together |
| The lease clock and the grace | Only overdue leases wait |
| Discovery, backoff and resends | Coordinators hear of the successor a round before it serves, so their calls are there when it does |
| Handshakes | None where every node leads a shard that the coordinators call |
| The oracle's skip | Half of the successors' first timestamps were under the old ceiling, and had to be asked for again |
| Cold caches | With 3 million accounts a new leader's lookup took 8-11 µs, and an old one's 5-6.5, for a minute or more. Its tables were written while it followed, and are not in the hash index. That is about 8% of a leader's work |

In an election the first follower stood 295-310 ms after the zone fell silent. The meta group served at 298 ms, and the shards committed at 320-390 ms. The slowest checkouts took 500-700 ms.

So my guess was wrong: a transfer takes about as long as one checkout, and an election is its timeout. The fleet's refusals came from *where* the leaders went, and from the rules that refused.

## What changed

**A leader lowers its read ceiling in its last entry.** It reads no more, so its successor need not pass that ceiling. Before, each transfer moved the timestamps on by up to 500 ms, which made other shards' ceilings too low.
It may do so only once it has passed its own predecessor's, who may be deposed and still reading. Without that rule `p3_a_leader_lowers_no_ceiling_that_it_has_not_passed` reads a sold seat as free.

**That entry always leaves.** Verdicts that were waiting to share an entry used to be dropped, and their rows stayed locked until somebody asked. I found that only because the lowered ceiling was dropped too.

In the lockstep cluster a transfer moved the timestamps on by 494 ms, and now by the time that it takes. On real processes it gains nothing that I could measure. These are at 30,000 a second on an idle machine of 32 cores,
in turn, with seven transfers in each run. The usual p99 was 19-25 ms, most seconds' slowest checkout took 40-55 ms, and nothing was refused.

| | Until the successor commits, ms | The run's slowest checkout, ms |
|---|---|---|
| The ceiling stays | 13-37, 20-37, 11-25 | 108, 108, 59 |
| It is lowered | 20-29, 18-25, 20-31 | 127, 68, 124 |

## The checkout that took five times as long

In the simulator a transfer at 20,000 a second adds under 5 ms to the slowest checkout (`night transfers`). So a scratch build forced one every 3 s on real processes, and logged each call of over 30 ms.
Only the first 22 s of one run were usable, since the host then took its time. Of ten transfers, five delayed no call by 30 ms, and four by 30 to 60 ms.
In one, a few calls took up to 99 ms, and the slowest had waited 95 ms in its coordinator before it was first sent.

The code has a cause that fits. A coordinator that goes through a relay may hear of the new leader before the relay does. The relay then says that it has no leader, and the route is lost again.
The search is not due for 100 ms, and the relay's own word of the leader was ignored, since its term was no news. That word now reopens the route.
A test of the router shows both. I did not time it again on real processes. `patches/forced-transfers.patch` would, with and without the change.

## Not built

| Idea | Why not |
|---|---|
| Send the invitation with the last entry | It saves one round trip of about six, and needs a new message, since the two travel on different connections |
| Ask the oracle while the first entry commits | About 3 ms. Most of that wait is the successor's first rounds, which are full of repeated calls |
| Put followers' keys in the hash index | It would hold a third as many of the leaders'. Under load the I/O threads do those lookups anyway |
| No warning if the successor leads another shard | Coordinators that never call that shard would all shake hands at once |

## Open

A zone that was lost first refused nobody, and the slowest checkout took 930-1,130 ms. I then lost the other two in turn, for 3 s each and only 3 s after the last one's return, so that followers were still catching up.
The second took up to 1.4 s, and the third refused 0, 10,628 and 17,641, with checkouts of up to 3 s. That was before a slow follower ceased to count as a full link.
At 15,000 a second on half the cores, the same refused nobody and took at most 0.93 s. Simulated, it is no different whether or not a last follower puts off its applying.
