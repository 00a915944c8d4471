# Where leaders and replicas go

## The problem

A leader went back to the map's first replica as soon as that had looked well for 1.5 s. A machine that loses half its time whenever it is busy looks well as a
follower, so one led its shard four times in a minute. Two doubling back-offs only made that rarer. Replicas sat on consecutive triples of nodes, and the oracle's node led shards like any other.

## When a leader goes back

| Option | Verdict |
|---|---|
| Never | Three nodes would end a rolling restart with all leaders on two of them. |
| The meta leader writes each new leader into the map, and plans from there | Not built. Every election would change the map on all nodes and clients, just when the cluster is in trouble. |
| When its node leads two more than the transferee's | Not built. It sticks at 2, 1, 0 along a chain, and cannot see three nodes on one machine. |
| When its node leads more than the map gives it, and more than one; or its zone a quarter more | Chosen. Each node already hears who leads what. Leaders only ever go to their places in the map, so those who decide at once cannot overshoot. |

The quarter is for large zones. One failover makes a zone of 20 leaders lead 21, which is no reason to move.

## A machine that is sick only when busy

Where the load is uneven it would still get its shard back. So a replica that gave way for its processor or network now rests for five minutes at once. So does one that loses its group
twice for any reason, which covers hold-ups that outlast an election timeout. A slow disk is forgiven once, since a follower syncs what a leader does, and so shows whether it has recovered.

I first meant to have a node advertise the delay that it had as a leader, in place of resting. On paper, three nodes that are slow in turn then pile every shard on the last, and
leave it there. Resting can do that too, so a leader that refuses work ignores it. A leader that has itself rested does not pass its shard to another that rests, which ends the
circling of equally slow machines after one round.

One period replaces the two back-offs, the window for relapses, and the second threshold of delay that kept a node near the line from flapping. The price is up to five minutes of uneven load after one slow spell.

| One machine for each node, 10,000 a second for 40 s; one leader's machine is sick for 30 s. One run each | New terms, all four shards | Checkout p50 / p99, ms | Refused |
|---|---|---|---|
| Before | 10 | 30 / 193 | 0 |
| Now | 2 | 24 / 70 | 0 |

The sick machine stepped down three times before, and once now. The other changes were on machines that their hosts slowed. The later build also has [shared connections](#connections-in-both-directions). In the simulator such a machine gives way once in 290 s, with the load uneven all the while.

## Spreading replicas

Choosing each follower by the fewest shared shards can run into a corner at the last shard, and give one node two replicas where each could have one. So the old even placement stays, and a pass of swaps between
shards' followers then lowers the sum of squares of what each two nodes, and each two zones, share. On 12 machines of three nodes no two machines share two shards, where they shared three. With 60 shards on
15 nodes no two share over three.

The meta group is placed first, on the last nodes. They count as already leading a full share if the others have room, so 24 shards on 15 nodes have no leader there.

A node now has up to twice as many peers as replicas, and so more heartbeats to send. I did not time a failover on the two placements, nor timestamps with and without leaders beside the oracle. Replicas that the planner moves
later are spread by load and zone only.

## Connections in both directions

Each node used to dial its own connections, so every segment cost a bare acknowledgement.

| Option | Verdict |
|---|---|
| Answer on whichever connection the peer has dialled | Not built. A copy of a node that still ran on its old machine would be sent the true one's messages, and the two would supersede each other for ever. |
| Both dial. Once the hellos show the same process, the higher number closes its connection and uses the other | Built. Dialling, names and timeouts are as they were. |

Three nodes on each of 12 machines, at 30,000 a second for 20 s, in turn and on the same placement. One machine lost a core or more to its host throughout, and none of the runs refused anything.

| Build | Packets for each transaction at the storage machines | A second at the three meta machines | p50 / p99, ms |
|---|---|---|---|
| Shared, with leaders that stay | 12.3, 12.3, 12.1 | 16,400, 14,800, 15,200 | 40 / 273, 41 / 255, 53 / 373 |
| Before | 13.1, 12.5 | 25,700, 21,000 | 45 / 336, 51 / 243 |

That is 2 to 7% of the packets, less than I expected. Receivers already acknowledged only every second segment, and most packets are coordinators'. The latencies show no difference. The target of 10 is not reached this way.
