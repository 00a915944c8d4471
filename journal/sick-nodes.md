# Working around a sick node

[one-ranking.md](one-ranking.md) has since replaced the rules here for moving a leader.

[placement.md](placement.md) has since replaced the back-offs for a node that is slow again and again, and [one-owner-of-health.md](one-owner-of-health.md) what counts as slow.

## The problem

A node that ran half the time, or lay 30 ms farther away, answered its heartbeats and kept its groups. One whose link lost only large
packets kept its followers loyal and committed nothing, for good. [driving-raft.md](driving-raft.md) had left that case open, because a
large transaction on a slow link looks the same from inside Raft.

## What to measure

| Option | Verdict |
|---|---|
| A leader's commit latency against a fixed limit | Not built. It cannot tell a sick node from a slow cluster, and says nothing of whether a follower would do better. |
| How late the node's ticks are | Not built. A long round of real work makes a tick late too, so the leader of a hot shard would pass it on, and so would the next. Each transfer reorders its waiters. |
| Mean round trips and syncs | Not built, for the same reason: they include the node's own queues. |
| Only what load does not change: wall time less processor time and rest; the quickest sync; the quickest round trip with any peer | Built. Leaders compare the sum with their followers'. |

Round trips come from echoes on the messages that are sent anyway. Two followers exchange nothing, so a follower of a distant leader would
think itself as distant as the leader. It therefore pings its groups' other replicas, four times a second, while all its round trips are over 2 ms.

## Result

Six machines of 4 cores and one of 8 for the load, with at least 2 ms between them. `bench sale-night --rate 7000 --coordinators 8 --hot-buyers 0 --no-cuts`
on 12 shards. At 30,000 arrivals they committed 26,000 a second, so that is about a quarter of capacity. The node that led the meta group and two shards
was stopped for 50 ms in every 100, then had its disk capped at 300 operations a second, and then sent everything 30 ms late, for 9 s each.
The figure is the median of the payments' p99 in the sixth to ninth second, over that of the first seven seconds of the run. Runs alternated, and all are here.

| Build | Usual p99, ms | Processor | Disk | Network |
|---|---|---|---|---|
| Moves leaders | 94 | 0.8 | 1.0 | 1.4 |
| 46b102b | 47 | 2.3 | 1.0 | 5.0 |
| Moves leaders | 47 | 1.0 | 1.0 | 0.9 |
| 46b102b | 47 | 2.4 | 1.4 | 4.9 |
| Moves leaders | 46 | 1.1 | 1.4 | 1.5 |

- Leaders left about 1 s after the processor slowed and 2 to 3.5 s after the network did. They were back 2 to 3 s after it was over.
- No run refused anything for overload. The first and last each had one or two waiters told `unavailable` after 20 s in line. That was a new bug in the
  coordinator's last try, which had nothing to do with the sick node, and is fixed.
- That cap on the disk was too mild to move a leader or to hurt. A leader's own sync is not on a commit's path while both followers are quicker.
- In the first run the machines were unsteady by themselves, and one second of the four after the network slowed had 2.9 times the usual p99.

`scripts/sick-node` runs the same on one machine, with syncs that take 30 ms longer. In one run on a machine that was too busy for its latencies to mean anything, leaders changed 18 times, which is
the three groups leaving and returning once for each sickness.

## What went wrong

- **Moving the leaders was not enough.** With all three groups gone from the slow node, the p99 on one machine stayed at 14 times the usual. The node was still a meta
  follower, and so the witness for half of the others' timestamps. In the story of that, a first lock takes 32 round trips' time, and 3 once a slow witness is passed over.
- **A node that had just started looked quickest of all**, having measured nothing, and was given the meta group 77 ms later. A transfer for slowness now needs the
  same 1.5 s of probation as one to the preferred replica.
- **Flapping.** In the first run above one machine was slow every few seconds, and one shard changed leader six times in 30 s. The existing back-off is kept by the
  leader that gives a group back, and counts only a return within 5 s. Now the slow replica itself rests, longer at each relapse. In the story with twelve spells in 96 s it leads
  again four times. The runs above are from before that change.
- **Busy leaders looked slow after all.** On 20 machines with three nodes each, at 50,000 a second, leaders moved for slowness 73 times in 25 s, and most that got a group gave it
  away again. My reading of the logs is that a thread on contended processors is preempted in proportion to its work, while a follower's wait to be woken counts as rest. The margin
  over twice a follower's delay was 4 ms, and is now 15 ms. The runs above had the old margin.

## Large packets

| Option | Verdict |
|---|---|
| Step down when followers take no entries | Not built: a large transaction on a slow link would depose every leader in turn. |
| Carry TCP's timeouts from the server into the node | Not built. The simulator could not test it, and a reconnection passes small packets again. |
| Pad heartbeats to 9,000 bytes while work is overdue, until one gets through | Built. A slow link passes, and the other kind falls silent, so the ordinary election does the rest. |

On three processes, one of them in a network namespace that drops packets over 1,000 bytes, a dead holder's row was granted after 4.9, 4.9 and 5.0 s of a 5 s lease.
The simulator's `sick` shape corrected the design three times:

- I first padded only when a later heartbeat had *overtaken* work. In seed 111000893 the heartbeats went directly and their answers came through a helper, so no echo
  ever showed that. Now overdue work is enough.
- I first padded only heartbeats. In seed 112000311 a leader stayed in office for 2 s on small entries alone, and fell at the first large one. Now one work message
  in 50 ms is padded too. Padding all of them would send a paused peer 9,000 bytes for every acknowledgement.
- In seed 115000213 a leader was deaf, its resignation was lost, and its small ReadIndex requests kept a follower loyal. The failover took 0.75 s. A leader that has heard no majority
  for 0.2 s now says so in its messages, which then put off no election. Saying so only in heartbeats did not help: those were jammed too.

## A full network

My worst mistake. With `scripts/saturate nodes 40 200 13000`, which fills the nodes' 40 Mbit/s links and their queues of 200 ms, the first version collapsed. A quickest round trip does include a queue, once that
is the network's. Nodes noticed at different times, so each in turn looked slower than a follower and began a transfer that could not finish. Links without an echo for 150 ms were padded and relayed round, which filled them further.

Now a link gets four of its recent round trips before it is doubted, peers are told a node's latest round trip and not its best, and no transfer for slowness begins while commits take over 150 ms. I changed the three together.
These runs were side by side on one very busy machine, with a shorter burst:

| Build | Commits a second, late in the burst | Leaders that stepped down | Live holders that lost locks |
|---|---|---|---|
| 46b102b | 1,219 and 1,764 | 0 and 0 | 0 |
| First version | 90 | 27 | 6 |
| Now | 1,519 and 995 | 10 and 0 | 0 |

Those ten were five groups that left a node which the machine had held up for 1.2 s, and came back. In the second run 2 to 3 MB still queued behind each Work connection, and commits fell to 200 a second towards the end.

## Not handled

A link that loses a few packets has quick round trips between its stalls, so it does not show. Nor does a processor that is shared in slices of under about 15 ms.
A node whose commits take over 150 ms keeps its groups unless it stalls, or [its link is congested](congested-links.md). A slow node that is a client's only way to the cluster is still that.
