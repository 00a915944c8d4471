# Failures made strangers talk

## The problem

[1,000 machines never served](fleet-3.md), and 613 lost a lease. Their network sets up a tunnel between two machines on demand, which can take seconds, and every packet
costs processor time. [Earlier work](large-clusters.md) had bounded what a node sends at rest. Nobody had counted whom it sends to when something fails.

`raft_nodes/fleet.rs` counts that. Each node has one replica, each leader always wants a timestamp, and the first message between two nodes takes 1 s.

| 603 nodes, 200 shards | New pairs, before | After | Longest wait for a timestamp, before | After |
|---|---|---|---|---|
| The meta leader dies | 2,362 | 0 | 1,009 ms | 277 ms |
| A zone dies, with the meta leader | 1,663 | 66 | 1,099 ms | 277 ms |
| Load begins 4 s after the start, for 0.2 s | 306 | 0 | 244 ms | 5 ms |

With 123 nodes the meta leader's death made 368 pairs, and a wait of 569 ms.

## What made them, and the choices

| Cause | Now | Not chosen |
|---|---|---|
| Each repeat of a request for a timestamp went to the next of 64 combiners. A stranger cannot answer within the 80 ms of patience, so a node went round them all | Two combiners, used only while their links are known to work. Otherwise the meta group itself | Only combiners reach the meta group. A lost zone would then leave nodes waiting for a dial |
| Each repeat to the meta group went through three helpers, one of them a new node each time | Every fourth does, through a node that shares a group with it | No helpers. A node that is cut off from two meta nodes needs them |
| The first request to a new meta leader named the dead one as its witness half of the time, and then waited out the back-off. That was 595 ms after the two changes above | A witness whose link is down comes last, and a new leader ends the back-off | |
| A late answer between shards sent the question to all replicas through all helpers, and the answer came back so | Above 200 nodes it goes to the leader, with a third leader as helper, until that link is silent | The same at all sizes. A fresh cut can cost a repeat, half a second, and 183 nodes can afford all their pairs |
| Each primary asked every shard about deliveries each 5 s, all at the same moment | At most 64 in 5 s, each primary in its own order | A watermark in the reports, with no questions at all. They are what keeps the leaders' tunnels open for the question that a handoff waits for |
| A replica repeated a question about its receipts 20 times a second, as up to nine messages | It backs off, until all shards ask as often as 12 would | |

The simulator's load has no transactions, so it missed the fourth. That showed on real processes: 123 nodes, 40 shards and a sale night at 4,000 a second, on a machine with several times more work than cores.
Within 5 s, 13,631 of the 15,006 ordered pairs carried a message, where 2,500 are needed. My first cure spared only the urgent messages, and 7,583 still did. Ordinary ones were relayed
by the sender's followers whenever a first dial took 150 ms. The machine's load differed between those runs.

## Outside the protocol

- `init` dialled each node twice, one after the other. `status` fetched the map from every node within 2 s.
- A node gave a hello 1 s. When 600 dial one that is busy, it then accepts only connections that have been given up. That may be how the 1,000 machines failed. It is not shown.
- A coordinator first dialled a follower when its leader had failed. `warm_up` now connects to all replicas.

## On real processes

`scripts/many-nodes` with a debug build, and data in memory. One run each.

| | `init` | Healthy after all restart | Meta leader at rest | Longest commit when it is killed |
|---|---|---|---|---|
| 303 nodes, 100 shards, 14 cores | 1.7 s | 1.4 s | 17% of a core | 57 ms |
| The same among builds, at a load of 390 on 32 cores | 58 s | 54 s | Starved | Not reached |
| 40 nodes, 2,048 shards, 7 cores, which they filled at rest | 5.7 s | 12.8 s | 22% | 585 ms |

213 nodes with 70 shards then ran a sale night at 2,000 a second for 40 s, with the meta leader's zone paused for 10 s. Nothing was refused, no lease was lost, no handoff was late, and the audit passed.
The p99 rose from 22 to 305 ms, and was still 175 ms while leaders went back.

## More shards, and the map

The limit is now 2,048 shards. Only a node's status stood in the way. In the simulator, 1,500 nodes with that many lose the meta leader or a zone with no new pair, and a wait of 278 ms.
Slots stay at 4,096, since backups are laid out by them. So above 1,024 shards, one may have twice the keys of another.

That map has 60 kB. Each node logs it whole and each coordinator fetches it, at every change. Deltas would need a stored format and a call. Making fewer maps needs neither:
above 200 nodes, the moves that end within a second share one. Draining one of 8 nodes with 40 shards made 14 maps in 2.3 s, and now 4 in 3.0 s.

## The lost lease

No log was kept, so there are only suspects. In that run 150 shards changed their leaders 840 times, so each coordinator came to need all 450 nodes, on two lanes.
The benchmark did not raise its soft limit of open files, and I do not know what that was. And a heartbeat for a new leader may have waited seconds for its tunnel. The command now raises that limit, and warms up with every replica.

## Wrong guesses, and what is left

I expected receipts to swamp the meta group after a power cut. A boot drops the bond, so only nodes that merely restart have one to cancel.

Greetings are still 1,200 messages a second for each meta node, and 90 kB. Passing them through combiners would close the very tunnels that a node needs when its combiners fail.
For the same reason a coordinator's idle connections stay open.

Each shard's report is still answered with all pins, and the meta leader still walks all shards at each tick. Reports were under 1% of its messages under load. Many pins were not tried.

Starved leaders still take themselves for slow, until each replica has had a turn: 80 changes for 40 shards in the first run above.
