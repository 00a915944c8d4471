# A starved last follower

## The problem

With a zone away, a group's commits wait for its one follower. If that is starved, the ranking can only keep it from leading. And every timestamp needs a follower's word that the meta group has no later leader, so one such node slows the whole cluster.

## It answers before it applies

A commit needs only the follower's log. So on a reactor that leads nothing, a last follower applies only in rounds that have no input, 4 KiB at a time, until half of its room for log is used.
It knows that it is the last from two fields that heartbeats had already. A cluster with all its replicas does nothing differently.

Simulated nights of 24,000 a second on six nodes, with a zone away. The checkout's p50 / p99 in ms, in the second after the elections:

| The follower's speed | Applies at once | Answers first |
|---|---|---|
| 20% | 29 / 63 | 20 / 37 |
| 15% | 72 / 174 | 38 / 83 |
| 12% | 341 / 674 | 182 / 365 |

On real processes at 12,000 a second, where the node ran for 6 ms in every 20 and had time to spare, it changed nothing: 30 / 60 against 31 / 67. Three rounds each wait for the end of a stall, and no order of work helps that.

A reactor that leads has input in every round, so its followers would never catch up, and could not take over. That is why it puts nothing off.
The price is paid if the leader dies too, before the returning replica has the log. The starved one must then apply what it has put off before it serves.

## It relays nothing

At 7,000 packets a second and 50% steal, the simulated slowest checkout fell from 45-48 to 36 ms, seconds sooner than the leader took its coordinators back by itself.
At 6,000 and 5,500 packets, where the leader needs a relay, the slowest rose from 1,146 and 1,661 ms to 1,319 and 1,776. At 5,000 it refused 393 where it had refused 268.

## It is replaced

| Option for the oracle | Verdict |
|---|---|
| A leader lease | P3 would rest on clocks |
| Start without a timestamp, and fetch one at the first unlocked read | A prototype took 21 / 40 ms to 6 / 15. But a program can tell: a commit that lands after its `lock` has returned is then in its snapshot, and no longer conflicts. Seat maps stay slow |
| Use the leader's timestamp at once, and show nothing that needs it until the follower has confirmed it | Nobody could tell. It needs a second answer to every first lock, and seat maps stay slow. Not built |
| Let the leader appoint a healthy node as its witness, which a successor must then fence | That is a change of members under another name |
| **Move the replica** | Chosen. Moves exist, are tested beside dead replicas, and the meta group has next to nothing to copy |

A simulated follower with a fifth of its time made the slowest transaction 168 ms. Four seconds later it had been replaced, and that was 8 ms again. The second of the move had one of 379 ms.

A shard's follower is moved only if its commits are slow, since a copy loads the survivors, and only once that has lasted as long as the copy will take. I first took one commit's wait for the sign.
But the leader's window keeps that near 50 ms while coordinators refuse, so the follower looked well in two samples of three, and never moved. A window now counts too.
A simulated shard whose follower could carry 600 of its 1,000 transactions a second refused about 400 a second for good. It now refuses 2,600 in all, and is well after 7 s.

## Together, on real processes

Six nodes at 30,000 a second on an idle machine of 32 cores, in turn. One runs for 6 ms in every 20, and a zone is silent. Each cell has three runs' middle second, from 5 to 10 s after the zone was lost. Nothing was refused.

| | The checkout's p50, ms | The payment's p99, ms |
|---|---|---|
| Neither | 52, 50, 46 | 106, 90, 91 |
| Answers first, and the meta group's replica moves | 30, 33, 39 | 66, 73, 74 |

No shard's replica moved. I did not time the two changes apart at that rate.

## Open

- A shard whose follower cannot carry the log refuses buyers until the move has ended. Every step of the move waits for that follower too.
- If the meta group's last follower carries 100 packets a second or fewer, the requests for timestamps fill its link, the leader resigns, and nothing is moved.
- With one node in each zone there is nowhere to move to.
- Once all are back, the planner evens out the counts, and may give the starved node a shard's replica again.
