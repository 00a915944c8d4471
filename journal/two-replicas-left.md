# Who leads when two replicas are left

It amends [a-lost-zone.md](a-lost-zone.md). [The manual](../docs/replication.md#a-slow-last-follower) has today's rules.

## The problem

On [the whole fleet](fleet-8.md#what-stands-in-the-way) a shard had no lasting leader for 22 s while a zone was away, since its starved replica won twice and resigned.
With two replicas every round trip is between the same two nodes. So each took the other's lateness for its own, or its own for the other's.

The simulator shows [five ways](bugs/starved-replica-leads.md) to such a leader. Its *swamped* node loses 70% of its time, and what it sends lags by 80 to 670 ms.

## What each change gained

| Change | Scene | Before | After |
|---|---|---|---|
| A leader waits for its last follower whoever else it hears | That follower stops for 1.1 s in 1.25 | A handoff in 11.9-13.1 s | 5.6-6.7 s |
| One that has given up stands again at once, and ignores that follower's pre-votes for 2.4 s | A swamped follower also stops for 2.4 to 3.5 s, nine times | It led, or nobody did, after four | The old leader wins all nine |
| A leader that hears no majority does not blame its link | One follower is lost as the other is swamped | The swamped one still led after 12 s | It leads once at most, and hands back |
| A leader hands over to its last follower by lost processor time | The leader is swamped | It still led after 15 s, and the slowest transaction took 1.8 s | One change within 3 s, and 1.2 s |
| A replica that returns counts only once it answers | `cut-swamped`, seed 1 | Five shards elected the swamped node as the zone returned | None |

A waiting leader may itself be cut off, so five times a second it refers its coordinators to the third replica. Each sends that one small probe. As first written it also sent a large echo.

On real processes, with [the shorter grace](one-batch-of-notes.md) too, four handoffs took 4.9 to 6.0 s beside stalls of 1.1 s in 1.25, and 5.5 to 6.8 s beside stalls of 1.8 s in 1.95. That was one run of each. 0.5.0 took 10 to 18 s. The other four changes were measured only in the simulator.

## A zone is cut off, and returns

`cut-swamped` has 18 nodes and 36 shards on hosts that usually take 10%, and one swamped node. A zone is cut off for 8 s. Nobody was refused in any run, so the scene shows delays, and not the fleet's refusals. Each cell has seeds 1 and 2.

| Build | The checkout's p99, ms | Changes of leader |
|---|---|---|
| With only the first change | 1,439, 1,430 | 50, 34 |
| And the second and fourth | 1,565, 1,023 | 45, 32 |
| Without the census's slow heirs and the 15 ms for room | 1,389, 1,092 | 47, 30 |
| That, and without `a follower has more room` | 1,492, 1,002 | 37, 31 |
| With room again, and the third change | 1,472, 1,389 | 56, 37 |
| **And the fifth** | **944, 1,311** | 40, 36 |

Only the last step is beyond the noise, and only in one seed. The census's count of slow heirs and the 15 ms [had gained nothing before](a-lost-zone.md#what-each-gained) either, so both are gone. So is the second of two definitions of a last follower.
Moves for room stay: two seeds are too few, and the median was 173 and 127 ms without them, against 153 and 123.

## Wrong guesses

| I tried | But |
|---|---|
| The heir refuses any rival's pre-votes | It won all 32 elections against a swamped or stuttering rival without that. It stands first, and the rival's grant is ahead of the rival's own request |
| A leader with one follower names itself as its heir | A starved follower often seems gone. If the leader then died, that one could stand first |
| A transfer to a last follower gets the leader's patience | Eight scenes had one election each, with it and without. A transfer that times out ends in an election which that follower wins |
| The returning zone sets off a complaint of congestion, so make none beside a starved last follower | The same shards went to the swamped node. A trace showed that their leaders had resigned |
| A starved follower does not stand because its leader is in doubt | With the last guess and the fifth change, the p99 was 864 and 1,099 ms. That is too little to pay for two more rules |

## Open

- **One heir can still take too much.** In a rehearsal on 66 nodes, a cut refused 29,278, nearly all at one node whose processor was half as fast. It led two shards and inherited two. It gave one away after 3.5 s, and kept the others although their followers had room.
  Fullness counts groups, so no heir is chosen by its speed. And a leader that has shed a shard waits as long as its queue is, there 2.7 s, unless that is growing. Refusals stop the growth. Counting the queue's length as well is the next thing to try.
- A leader that becomes starved within 5 s of its election keeps the group until those are over.
- Lateness without lost processor time does not show which of two replicas is slow, so the leader stays.
- "Starved" still has several thresholds.
