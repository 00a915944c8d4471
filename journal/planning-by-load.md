# Planning by load and free space

[one-ranking.md](one-ranking.md) has since replaced the rules here for moving a leader.

**The problem.** The planner only counted. Two hot shards could share a leader's node for ever, and a lost zone's replicas were rebuilt on the others whether or not they had room.
An operator could not see which shard or tag was worth [splitting](splits.md).

## Finding hot tags

| Option | For each call | Tells |
|---|---|---|
| A counter for each slot | A hash, and a miss in 16 KB | A slot, which an operator cannot name |
| A map of all tags | A hash, and at times an allocation | Everything, in unbounded memory |
| Samples into 32 Space-Saving counters | An increment, and a scan for one call in 31 | Tags with over 5%, never overstated beyond sampling |

The last was built. With 30% and 10% of 30,000 calls a second among 5,000 other tags, it reports 9,000 and 3,000 to the nearest thousand.
A window's first 128 calls are all samples, or a quiet shard would show nothing. Keys without a tag are left out, since metrics would then name accounts.

## Getting the figures to the planner

The shards' reports of their pins could have carried them. But those go only to the meta leader, and its successor would have evened out by count before it had heard of any load, undoing each change.
Weights in the map would survive that, at the price of a new map whenever a load changes. So the figures go with the greetings, which all meta nodes get each second anyway. That adds no message.

## Leaders

Minimising the busiest node's load at every pass would move leaders on noise, and a cluster without faults must not change leaders. So counts stay the rule, and load overrides them only for a gap of a third, and of 2,000 calls a second, that lasts a minute.
A change may take at most two thirds of the gap, so it cannot call for its own reverse.

The first version let the counts move any shard with under a twentieth of a node's load. With random steady loads, the seventh of 200 clusters was still changing leaders after 15 minutes. Now a change for the counts
must not leave its receiver busier than its giver was, unless the shard or the receiver is idle, and all 200 come to rest.

A leader gives way only if its node leads more shards than the map says. After an exchange of a hot shard for a quiet one, neither does. So the planner asks the busy leader directly.

Replicas do not move for load. That would copy gigabytes for a sale which is over in minutes.

## Disks

A node reports its free bytes, and those that it can spare before it is nearly full. With only a flag for that, a node that had given one replica away would have got one back for its count.
A replica now moves for balance only to where twice its size can be spared. One that is missing may go into the reserve as a last resort, since a shard with two copies is the greater risk.
