# The peak on 583 machines, and beyond

Virtual machines whose network is a tunnel on their own cores, as in [fleet.md](fleet.md). Times are the checkout's p50 / p99 in ms. *Steal* is the share of a run that a host took from its machine.
Every run is listed. None failed its audit. One lost a lease, [on machines of one core](#613-machines-of-one-core).

## The target's shape

6eb14f4 with default settings: 183 nodes on machines of 4 cores in three zones, 400 coordinators on one core each, and a machine for the benchmark's leader. 30 million accounts.

| | Target | Result |
|---|---|---|
| Refused in three minutes at 150,000/s | None | None. 0.2.0 refused 1.2% in 40 s, on another day's machines |
| Checkout | 45 / 150 | 34 / 68. The p99 of each 5 s was 55-83 |
| Loading, reading and auditing | A minute each | 7.4, 2.8 and 7.3 s. One leader changed in the first run, loading included |
| Packets between shards, for each transaction | 0.6 | 0.20, of which 0.11 carry data |
| All packets of a shard's three machines, for each transaction | 10 | **14.4**: 10.1 with coordinators, 3.6 with each other, 0.4 with other shards and 0.3 with the meta group |

Packets are TCP's own counts for the connections that were open, in and out. A storage machine used 1.5 cores at the median and 2.2 at most, of which its node had 0.4 and 0.8. A coordinator's used 0.44.
Steal was 0.9% on the median storage machine, 4.7% at the ninth decile and 27% at worst. For coordinators it was 0.5%, 3.0% and 47%. The old run's machines were probably worse, so not all of the gain is the code's.

### Faults at the peak

155 s at 150,000 a second, with a coordinator cut every 10 s as well.

| At | Fault | Refused | Worst second's p99, by a checkout's beginning |
|---|---|---|---|
| 5 | 40 coordinators cut off | 0 | 90 |
| 22 | A storm of 20,000 locks and 5,000 waiters, free after 5.15 s | 0 | 78 |
| 44 | 40 coordinators paused for 13 s | 0 | 78 |
| 76 | The meta leader paused for 6 s. A successor led after 0.32 s | 0 | 388 |
| 96, 97 | Two leaders' machines lose power for 6 s | 84, in second 98 | 535 |
| 125-138 | A zone isolated: 61 nodes, with 23 leaders | **44,790** | Refusals |

No live lease was lost, no zombie committed, and the slowest of 95 handoffs took 5.04 s.

**The isolation misses the aim** of no refusal 2 s after a fault. The cut reached the machines between seconds 118 and 128, and the leaders lost their majorities at 125.5 to 126.1. All had successors within 0.3 s of that.
Seconds 126 to 128 had 40,261 refusals, and 130 to 141 the other 4,529. The five nodes that refused most were new leaders. Each had a backlog, and one follower instead of two to send coordinators to.
The p50 stayed at twice the usual while the zone was away. The same fault on four shards, at the same load for each, refused nothing. I had no machine time left for a profile at size, and tried no remedy.

## The rehearsals

25 machines as in [followers.md](followers.md), with a 26th for the benchmark's leader. Each number is a new set of machines. Nodes had `--memory-mib 6144` on the first three sets, or 2048 where three shared a machine, and the default on set 4. It made no
difference on set 5: 22.0 / 40 with it, and 21.9 / 40 without.

| Set, build | Run | Result |
|---|---|---|
| 1, 07df348 | Own machines, 10,000/s | 36 / 71, 29 / 51, 26 / 50 |
| 1, 0.2.0 | The same | 22 / 38 |
| 1, 07df348 | 110 s with cuts, the storm, the meta leader paused and a power cut | 30 / 77, none refused |
| 1, 07df348 | A leader's node is stopped for half its time whenever it is busy, for 3 min | 29 / 68, none refused. It gave way once, and one other leader changed |
| 3, with the switches below | 3,000 hot buyers instead of 200; the same with a zone isolated for 15 s | 29 / 69; 30 / 291. None refused |
| 4, a742fed | 10,000/s; 25,000/s for 60 s | 31 / 60; 50 / 214, and **1,252 refused** within 2 s, by one node |
| 5, b3f0e0a | 10,000/s | 22 / 40, twice |
| 1, 07df348 | Shared machines, 30,000/s | 40 / 97, 44 / 117, none refused. The [skeleton](fleet-2.md) had 28 / 57 |
| 4, a742fed | The same | 37 / 128, 39 / 111, 37 / 102, none refused. The skeleton had 20 / 67 |
| 4, a742fed | Every storage link at 40 Mbit/s: loading and auditing 300,000 rows; then 20,000/s for 14 s, with its own bulk reads | 17 and 16 changes of leader. 5,500-6,600 commits a second from the burst's sixth second, and refusals until 3 s after it |
| 5, b3f0e0a | That loading and audit, with [appends in pieces](congested-links.md) | **6 changes of leader**, where the aim is none: one as the loading began, and five during the audit |

On shared machines the p50 is 1.5 to 2.0 times the skeleton's, where the aim is 1.3. The p99 is 1.5 to 2.05 times, where it is 2. A shard's machines had 12.9 packets for each transaction at 10,000 a second, and 9.4 at 25,000.

### When to send coordinators to followers

On sets 1 and 4 the followers were in use at 10,000 a second, and set 1 was slower than with 0.2.0. I guessed that the threshold of 2 ms was too low, and made it a switch that changed every 14 or 18 s within a run.

| Rule, on set 2 | 10,000/s | 15,000/s | 20,000/s |
|---|---|---|---|
| Nobody moved | 22 / 138, 23 / 47, 21 / 60 | 34 / 138, 32 / 138 | |
| A third moved; two thirds; all | All: 32 / 85 | 32 / 138; 26 / 85 | Refusals; 66 / 597; 52 / 287 |
| As shipped: a wait of 2 ms | 24 / 47 | 29 / 60 | 45 / 132, 50 / 98 |
| 6 ms, as the median of five periods | 24 / 52 | 28 / 70 | 55 / 176 |
| 10 ms, likewise | | | 63 / 236 |

So the guess was wrong: a higher threshold gains nothing at the light load, and costs at the others. A leader's own wait tells a full machine from a well one, at tens of milliseconds against under 2.
Its link's extra delay sits at 1-2.5 ms in health, so on set 3 I tried counting only a quarter of that, with and without ignoring a single period's spike.

| Rule, in turn | 10,000/s | 18,000/s |
|---|---|---|
| As shipped | 22 / 39, 21 / 39, 21 / 45 | 30 / 66. The output of one other span was cut off |
| A quarter of the link's delay | 21 / 57, 21 / 41, 21 / 41 | 32 / 66, 29 / 57 |
| That, and the lesser of two periods | 20 / 43, 21 / 43, 20 / 45 | 30 / 70, 32 / 63 |

Neither won, so the rule stays, and the switches were never committed. The longest gap between a leader's batches gained nothing either: 0, 2, 4 and 8 ms gave a p50 of 24, 24, 22-23 and 28.
What limits these fleets is the tunnel. On a leader's machine it and its kernel threads took more processor time than the node, and no function of the node had over 0.7% of the machine's samples.
Followers answering after their own sync is still not built. Its best case, 30 / 56, [only equalled](followers.md#who-goes-to-a-follower) moving as needed.

## Machines of one core

### 264 machines

81f098d, 60 shards, 80 coordinators and 30,000 a second. The p50 was 86 and 90 ms, and 0.35% and 0.15% were refused. This found [a storm of retries to the oracle](oracle-round-trips.md#the-retries-were-a-storm).
Leaders left a "slow" node 229 times, nearly all in the first 40 s: on one core a leader is held up by its own packets, and its idle followers are not.
In the second run my script paused the meta leader and then its successor too, so no transaction began for 4 s.

### 1,000 machines: the cluster never served

6eb14f4, with 600 nodes and 199 shards. Every shard elected a leader within seconds, and the meta group had none that served in the 150 s that I watched. Its three machines were full, with 40,000-60,000 packets
a second and no client. Their nodes got a tenth of a core, and were held up for 150-750 ms at a time.

I had no profile, and read the code for what grows with the cluster while the meta group is away. Both of these do:

| Traffic | Why it grew | Now |
|---|---|---|
| Requests for a timestamp | Every new leader needs one, and repeated its request every 40 ms to every replica, and through helpers | After four tries, repeats come twice as far apart each time, up to 3 ms for each shard. A new meta leader is still asked at once |
| Whole maps | Every node sent one each second to a silent neighbour, and the meta group's nodes are everybody's neighbours | About 64 nodes a second have a turn |

Up to 13 shards and 64 nodes nothing changes. My first version backed off from the second try, and failed the test of a node whose combiners are all cut off.

**That these cure it is not shown.** There was no machine time for another 1,000. 603 nodes on 20 machines of 4 cores, with the same small meta machines, served with and without the change.
With its first version they carried 3,000 a second at 52 / 115. That is the most nodes that have served. Thirty nodes there share a tunnel, so the meta group's machines have far fewer peers.

I should have seen this after the first storm, whose fix covered a slow oracle but not an absent one. And I rehearsed the size with 60 shards, where the start is a third as hard.

### 613 machines of one core

e4e8e42, with 453 nodes, 150 shards, 160 coordinators, 9 million accounts and 750 hot buyers. It started, and loaded in 9.4 s. 90,000 a second is the target's rate for so many cores of storage.

| Rate | Cuts | p50 | Refused | Slowest handoff | Changes of leader |
|---|---|---|---|---|---|
| 45,000/s for 45 s, after 20 | A tenth cut off, and a tenth paused | 140 | 1.1%, most in the first 10 s, and far more in the warm-up | 5.15 s | About 840 |
| 90,000/s for 35 s, after 12 | A tenth cut off | 257 | 7.1% | 6.58 s | 6 |

**In the first run one live transaction lost its locks.** I kept no node's log, so I do not know whether its coordinator reached a replica throughout, as P5 requires. Some calls of that run ended as unavailable or unknown.
Its 14 million rows passed the audit, as did the second run's 18 million.

The meta leader's machine was full in both runs, and a seat map, which is one round trip and one timestamp, took 66 and 102 ms. Two things are left to try:

- A leader should not take its own packets for sickness. The churn ended only when every replica had had its turn.
- Where most leaders go through combiners anyway, 64 of them are too many for a small oracle.
