# Twice the peak on the full fleet

**The question.** Do 183 storage machines of 4 cores hold 300,000 transactions a second for ten minutes, with TLS, a million detached holds and a consumer of the whole feed,
while shards split, nodes restart and a zone is lost for two minutes? The target is no refusal and a p99 of 100 ms. One machine carries a fifth of that rate, and its packets cost almost nothing, so it cannot answer.

**The answer is no, on these machines.** 4.1% were refused. Half the rate did not hold through the lost zone either, so no rate is shown that does. Every audit passed, and no live lease was lost.

*Steal* is the share of the time that a machine wanted which its host gave to others. Pairs of times are the checkout's p50 / p99 in ms. Nodes had TLS and `--memory-mib 8192`, and their files were on the root disk. Every run is listed.

## The rehearsals

The scripts ran on one machine first. Four small clusters followed, with the same load for each shard. A busy single machine could not stand in for them, because its 400 coordinators ran out of cores first.

| Question | Run | Result |
|---|---|---|
| 1. Does the scene pass on four shards? 3164adc9 | 20,000/s for 25 s, with 66,667 holds | **9,674 refused** in the first 20 s |
| | The same, with the coordinators on half as many machines of twice the size | None refused. Each second's p99 was 116-670 |
| | 330 s with a consumer, two restarts and a zone lost for 120 s | **18% refused.** All four returning replicas needed a snapshot, and one needed two |
| 2. Where does a leader's time go, and do more shards share it better? | 35 s on four shards | About 35 / 70 |
| | Splitting to 12, and a zone lost for 25 s | p50 50-170 after the first split. **120,241 refused**, 94% of them with the zone away. One machine had 80% steal |
| 3. Why does a planned restart cost seconds? | Two shards | [A new leader's hash index was empty](followers-hash-index.md) |
| 4. Does it pass with the fixes? 76d92c66, profile-guided | 20,000/s for 130 s, and a zone lost for 60 s | None refused, 44 / 337. The worst checkout took 1,453 |
| | 10,000/s for 220 s, with a split, three restarts and a zone lost for 120 s | None refused, 35 / 127 |

Besides the index, the first led to two fixes. A replica keeps up to 4 GiB of log for an absent peer, where it kept 20 s of it. And leaders are not balanced while a follower catches up.
The fourth had other machines too, so the gain of each is not known. I took its lack of refusals as a pass, although it missed the p99.

**I expected more shards to help, and they did harm.** With one shard, a leader's two followers carry much of its coordinators' traffic. With three on each machine nobody is free to, and fewer calls share a packet.
The planner also moved replicas onto the meta group's small machines.

A leader's thread was 73-83% busy at 5,000 transactions a second, with a flat profile: the kernel 32%, the shard 18%, the store 11%, copies 6%, the codec 5% and TLS 4%. So a machine has about a quarter to spare.

## The run

76d92c66, profile-guided. 60 shards on 180 machines in three zones, and the meta group on three more. The 400 coordinators had 200 machines of 3 cores. The consumer was `watch --json` in four parts, on four machines,
since one process cannot print that many commits. It took 589 core-hours. Loading 60 million accounts took 18 s, and detaching the holds 107 s.

| Seconds at 300,000/s | What happened | p50 | Refused |
|---|---|---|---|
| 0-105 | No fault but the workload's own cuts | 103 | 1.3% |
| 105-175 | Three splits | 125 | 4.7% |
| 175-300 | Six restarts | 119 | 1.4% |
| 300-430 | A zone of 61 nodes is cut off | 236 | 7.9% |
| 430-600 | It is back. No replica needed a snapshot | 145 | 4.7% |
| All | 270,000 commits a second | 136 | **7,454,970 of 180 million** |

The audit of 455 million rows passed. The slowest handoff took 5.38 s, and no zombie committed. **The consumer did not keep up:** it was 420-460 s behind at the end.

A second night followed on the same cluster, with the holds that were left.

| Seconds at 150,000/s | What happened | p50 | Refused |
|---|---|---|---|
| 0-92 | Two splits and three restarts. The p99 was 366 | 57 | 1,349, of which 1,292 in five early seconds with no fault |
| 92-215 | The zone is cut off | 168 | 1.8% |
| 215-250 | It is back | 77 | 1.0% |
| All | | 102 | **383,396 of 37.5 million** |

Its audit passed too. The consumer was under 2 s behind, and up to 14 s with the zone away.

## The bottleneck

| In the first night: the median machine, the ninth decile, the worst | Cores used | Steal | Packets a second |
|---|---|---|---|
| Storage | 1.5, 2.0, 2.1 | 18%, 44%, 82% | 15,000, 24,000, 33,000 |
| Coordinators | 1.1, 1.2, 2.1 | 23%, 45%, 75% | 12,000 |

**It is the leader's one thread, on the slowest few machines.** Most leaders' threads were 55-80% busy. In the first 105 s, five of the 60 made 96% of the nodes' refusals, and theirs were 83-96% busy.
Two had 40-53% steal. Another had 3%, and needed 1.3 cores where others needed 0.8, so I take its processor to be slower. A checkout touches three shards, so one full shard is in one checkout of 20.

Leaders left a starved host 55 times. Nothing moves one that is merely on a slower processor. With a zone away there is no choice left, and each shard has one follower to carry its packets instead of two.
Two nodes of the first shard that split were also among those that refused most.

In the second night the nodes counted only 17,000 of the refusals with the zone away, so the coordinators made the rest. The meta group's only follower had 85% steal then, and its leader sent a third of its usual packets.
I infer that timestamps were late for everybody, but I have no trace of it.

The feed is in order, so each batch waits for the slowest shard. That probably explains the consumer, whose machines used about one core of four. I did not time it on a calm cluster of this size.

0.3.0 [held 150,000 a second](fleet-3.md) at 34 / 68, on a day when the median machine lost under 1% of all its time. By that measure today's lost about 8%. The two builds never ran on the same machines at this size.

## What to try next

- Hand a shard over when its leader refuses for long, and hand it back if the successor does no better.
- Move sockets and TLS off the shard's thread on small machines. They are about a third of it.
- Keep a split's halves under one leader until they have rewritten their files.
