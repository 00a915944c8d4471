# No zone commits alone

**Problem.** A zone that was away past `--dead-after` was rebuilt in the other two, so one of them had two voters of every group. A mere cut then let it sell alone, and [its loss took 162 of 180 sales](bugs/rebuilt-shard-commits-in-one-region.md).

The options were weighed by reasoning. Only the chosen one was built.

| Option | Result |
|---|---|
| Rebuild as before, and commit only with two zones | No commit is lost. But the lone replica is then needed for every commit, so the third copy adds no availability. After the lost zone's return, losing the double one still needs an unsafe recovery |
| Rebuild as a learner | A third copy, which nothing may promote. It costs a third more disk in one zone and the whole copy's traffic, just when the survivors are shortest |
| Drop the absent voter, and go on with two | The returning zone has no vote, so losing either other zone stops the group. Bonds and receipts assume three |
| **Rebuild only into a zone that has no replica of the group** | Chosen. One condition in the planner, and no format |

**The rule.** While the map has three zones, no move ends in the zone of a replica that stays. A zone counts whether or not it answers.
Two replicas that already share a zone move apart as a repair, which does not wait for silent nodes as balancing does. A move that an earlier release began, and that breaks the rule, is called off.

**Giving a zone up.** `remove-node` is refused while a node has replicas, and these can no longer leave, so the operator's word needed a place.

| Option | Result |
|---|---|
| A zone whose nodes are all being drained no longer counts | Draining a dead machine before adding its successor, as `status` used to allow, would bring the bug back unasked |
| A new command | It needs format 9. `finalize` needs silent nodes removed, so a zone that died during the upgrade could never be |
| **`remove-node` in a zone that is wholly being drained clears its nodes' zone** | Chosen. The cluster then has two zones. The request is refused until the replicas have gone, so an older command cannot report a removal too early |

**Cost.**

- While a zone is away, its groups have two copies for as long as that lasts, where they had three after five minutes and a copy. One more failed machine stops its shards, and one more lost disk leaves one copy. Before, that was so only for the zone with one replica: a third of the failures.
- A zone with one node, or without room, gets no rebuild until a node is added there.
- A lost zone starts no copies. At 60 shards of 33 GB that is 2 TB less for the survivors to send and store, and 2 TB less to move back.

**What is left.** A group that 0.5.0 left with two voters in one zone stays so until a third zone has a working node, and then for the time of one copy. `status` and `leasehold_crowded_groups` show it.
