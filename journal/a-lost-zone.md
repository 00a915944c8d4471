# A lost zone

It amends [a-starved-last-follower.md](a-starved-last-follower.md) and [leaders-follow-capacity.md](leaders-follow-capacity.md). [two-replicas-left.md](two-replicas-left.md) amends it, and [the manual](../docs/replication.md#a-slow-last-follower) has today's rules.

## The problem

On [183 nodes](where-the-time-goes.md#after-the-changes) a zone that was cut off for 25 s refused 366,000, with the machines 40% idle. We blamed the replica moves and the uneven leaders. The nodes' logs and the refusals of each shard showed otherwise.

| Seconds | Refused | Why |
|---|---|---|
| 9-14 | 53,000 | Two nodes that had led nothing inherited four and three shards. One had lost half of its time. Their rows were cold, and relief came after 2.7 to 3.5 s |
| 14-33 | 154,000 | **Six shards had no lasting leader for 20 s.** They shared a last follower that had lost 70% of its time. After 0.3 s of its silence healthy leaders resigned. Then 400 coordinators asked it who led, 12,000 times a second, and no election could finish. 35,000 more were for `leader_link`, on other shards with such a follower |
| 33-48 | 157,000 | Those shards came back with their backlog, and overran two healthy nodes. The planner began to undo the moves, and every leader sent old log at the full rate. The median checkout doubled |

The 250 moves were 48 replacements and their undoing, each logged by three nodes. The nodes that led nothing had a median delay of 42 ms, and those that led four to six had 8 to 11. So that unevenness is the ranking at work, and I left it.

## What changed

| Change | Why |
|---|---|
| A leader outwaits 2.3 s of its last follower's silence | Nobody could succeed it, and an election needs the same follower |
| Its shard gets no tick meanwhile | Heartbeats may lie with that follower. To the leases this is a stall, for which they have a grace already |
| Beside starved followers, the window has room for the present load at the slowest recent round trip | It went by the quickest, and shrank with the load that it had refused |
| One shard's copy in 3 s for the cluster, and none back to that node for five minutes | |
| A busy shard replaces one of two followers that both lose two thirds of their time | On 66 nodes, the only shard that refused had been left with those two |
| A leader that would name a slow heir expects the others to do so | The census gives a slow node nothing, so it looked empty to every leader at once |
| `a follower has more room` needs 15 ms while a replica is away | 120 such changes went from a median delay of 18 ms to one of 13, and each stopped its shard for 80 ms |
| A thread that is catching up counts as very full, and old log goes at a quarter of the rate while calls wait | |

## What each gained

The scene `swamped` has 24 nodes on busy hosts, and loses a zone for 10 s. One node loses 70% of its time, and what it sends lags by 80 to 670 ms. Each cell has seeds 1 to 3, of about 13,000 transactions.

| Build | Refused | Failed | The checkout's p99, ms | Changes of leader |
|---|---|---|---|---|
| With none of them but the moves' pace | 1,089, 762, 928 | 317, 666, 87 | 10,371, 9,950, 8,875 | 97, 100, 76 |
| **With all** | None | None | 1,154, 1,469, 1,929 | 47, 60, 51 |
| All but the leader's patience | 611, 910, 1,048 | 186, 644, 160 | 9,861, 9,893, 9,891 | 82, 91, 78 |
| All but the rule for heirs | None | None | 1,154, 1,286, 1,731 | 47, 55, 47 |
| All but the 15 ms | None | None | 1,535, 1,766, 1,713 | 58, 59, 48 |

So patience is nearly the whole gain. **The rule for heirs gains nothing here, and may cost a little.** I kept it for what the fleet showed, since the model has no cold rows. The 15 ms are within the noise.
Two starved followers were replaced from 50% on in those runs. The moves' pace and the slower catching up were not measured by themselves.

With such a last follower, one shard of 1,000 transactions a second committed 2,035 in the first 4 s under the old window, and 3,795 under the first new one.

On 66 real nodes, at 105,000 a second on 126 shards, a lost zone refused 762,457 before and 4,850 after. That was one run each, and the later build also had fixes for overload and cold rows, but did not yet replace one of two followers.
Of those, seven tenths were for a client's own link. The rest were for `leader_link`, mostly on seven shards. The two that I traced had a last follower at 70%, and were waiting for their copy.

## Wrong guesses

| I tried | But |
|---|---|
| Patience whenever the third replica is away | A leader that was cut off just as the third returned kept its coordinators for 2 s. Now it must hear some other node |
| A window for the longest round trip that counts | A follower that really cannot carry the log got a longer queue, and its shard had not recovered after 10 s |
| No move to even the counts for five minutes, anywhere | New nodes would have stayed empty for as long as followers were replaced |
| Replacing one of two followers from 50% of steal | The slowest transaction fell from 80 to 28 ms, but a shard that needed both as relays had 400 to 750 ms during the move |

## Changes of leader on 1,005 nodes

They looked needless, at 3 to 7 a second. In 58 s there were 198, and 160 of the 178 shards moved only once. The giver's machine had just lost a median of 40% of its time, and the taker's 3%. Twelve seconds later the giver's lost 17%.
So they follow real spells, of which over half soon end. I changed nothing.

## Open

- `status` shows a shard as serving for up to 2.3 s after its last follower has died.
- At one copy in 3 s, the last of a starved node's six shards waits 15 s for its turn.
- No node knows another's size. A large cluster's meta replica now stays until its delay is 60 ms, and may then still go to a smaller machine.
- A node that has led nothing is a costly heir, since it has no connections and cold rows. The ranking does not count that.
- The rules grew again. None was removed.
