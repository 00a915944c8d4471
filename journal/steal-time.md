# Leaving a host that takes the processor

[one-ranking.md](one-ranking.md) has since replaced the rules here for moving a leader.

## The problem

On [two](fleet-4.md) [fleets](fleet-5.md) a tenth of the machines lost 30 to 60% of their time to their hosts, and their leaders stayed.
[Hold-ups](one-owner-of-health.md) count only if they are long, or once calls wait for 0.1 s, because a node's own load causes short ones too. A simulated host that takes 6 ms of each 10 passes both tests.

## What the fleet's samples say

They are `/proc/stat` every 5 s on 420 storage machines, through six minutes of loading and one of the night. *Steal* here is a share of the time that a machine wanted, not of all its time.

| | Loading | The night |
|---|---|---|
| Spells of 30% or more: the median, and the ninth decile | 5 s, 45 s | 10 s, the whole minute |
| Of the time in such spells, that in those of 30 s or more | 65% | 59% |
| A starved machine is starved 10 s later, and 50 s later | 72%, 59% | 75%, 55% |
| Of 140 shards, those whose leader was starved for 10 s | 52 | 46 |
| Of those, with a follower 20 points better | 48 | 36 |
| Of those, where it was still the better one over the next minute | 45 | 34 |

Leading did not cause steal. In the night the median leader lost 17% and the median follower 21%. But the gap between a starved leader and its best follower was wide: 34% against 7% afterwards.

## The rule

I replayed the samples under each rule, which assumes that steal stays where it is when a leader moves.

| A leader moves for 20 points, after | Changes in 460 s | Leaders at 30%, 40% and 50% or more, in the night |
|---|---|---|
| What really happened | None for this | 32, 18, 10 |
| 5 s at 30% | 144 | 16, 6.8, 2.9 |
| 10 s at 20% | 136 | 16, 6.0, 1.6 |
| **10 s at 30%** | 102 | 15, 5.3, 1.7 |
| The same, with no penalty for the old leader | 118 | 14, 5.2, 1.6 |
| 20 s at 30% | 61 | 19, 6.9, 2.1 |
| 10 s at 40% | 60 | 18, 6.8, 2.2 |
| Always the best of the three | | 5.8, 1.9, 0.6 |

The penalty costs little, and it stays because of hosts that enforce a quota. There steal does follow the load, and the lead would go round for ever.

- **The share of all time** was rejected. A follower has less to do, so it would look better on an equally full host.
- **A follower gets no more groups than it has time for.** Otherwise one of three nodes would put all its shards on one other. A node that leads many therefore keeps some.
- **A starved node gets no group back** to even the load, even after its penalty, or from a leader that refuses work.

It adds four bytes to a heartbeat's answer, and a thread that reads one file each second. A checkout pays nothing.

## What I got wrong: moving the leader was not enough

The first version left the slowest transaction at 27 ms, since the new leader sent its coordinators through the starved followers. Where packets were scarce it was worse than doing nothing.

These are 200 simulated coordinators at 1,000 transactions a second. A machine carries fewer packets by what its host takes. The leader and one follower lose 60%, and each row is one seed.

| At 6,000 packets a second | Slowest, ms: in the transfer, and 10 s later | Refused |
|---|---|---|
| The leader stays | 71, 65 | 0 |
| It moves | 3,936, 2,143 | 872 |
| And the successor goes on relaying until it leads | 1,655, 3,396 | 1,296 |
| And a starved follower relays only while calls wait 10 ms for the leader | 2,515, 582 | 804 |
| And it inherits none of the successor's coordinators | 1,355, 2,474 | 23 |
| **And it is given a third of them at most** | 965, 87 | 0 |
| No such limit, but it gains them slowly | 965, 90, and 910 in between | 0 |

At 10,000 packets the first of those changes took the transfer from 1,137 to 218 ms, and the second took the time after it from 53 to 23 ms.
Moving despite slow commits, or to a follower that had not proved itself, changed nothing in 12 runs.

## Measured

The slowest transaction in ms, over three seeds. None was refused.

| Steal: the leader's, the followers' | Packets a second | If it stays | In the transfer | Afterwards |
|---|---|---|---|---|
| 60, 0, 0 | Ample | 25-27 | 25-27 | 10 |
| 60, 0, 0 | 10,000 | 41-42 | 155-179 | 17-19 |
| 60, 0, 0 | 6,000 | 84-87 | 1,109-1,194 | 31-39 |
| 60, 60, 0 | 8,000 | 84-104 | 307-522 | 27-30 |
| 60, 60, 0 | 6,000 | 64-74 | 950-979 | **79-109** |
| 40, 15, 15 | 6,000 | 44-47 | 733-779 | **64-154** |

It has not run on a fleet.

## Open

A shard that needs all three machines' packets pays about a second for the transfer, and may be no better off afterwards, as in the last two rows.
`a_shard_that_is_short_of_packets_leaves_a_full_host_quickly` is expected to fail.

Steal is summed over the machine, so a host that takes from only one core of many goes unnoticed. An election, and a congested leader's choice, take no account of it.
A shard whose leader has left two hosts within six minutes stays on the third.

A shard that has only a starved *follower* goes at its pace, [until that is replaced](a-starved-last-follower.md). `a_busy_shard_refuses_nobody_although_its_only_follower_is_on_a_full_host` is expected to fail.
It takes values of 5 kB to saturate the simulated follower. With 100 bytes nobody was refused.
