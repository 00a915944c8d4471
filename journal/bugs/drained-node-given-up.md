# A node that is down for long while it is drained loses its last copies

**Found by** the `stormy` seed 164009546. Its operator drained a node that had been paused for longer than `--dead-after`.

**How it shows.** The other replicas have lost a row that only this node can read. The move ends without it, and it deletes its store when it returns.

**Cause.** Dead and drained together are the operator's word that a machine is gone for good. Nothing tells that from an ordinary drain during which the node fails.

**Fix.** The move has two gates instead of one. Dead and drained still takes the node's vote, so the shard gets three replicas again. The move ends, which deletes the store, only once a replica that stays has scrubbed and needs nothing from it.
So `abandon-range` is the word for "gone", and no new command is needed. Counting only a drain that comes after the death would not have saved the seed.

The `stormy` seed 8572 of commit 0385388d lost rows the same way. With only this gate added, the returning node mended them before it left.

**Two things that the plan had missed.** At most two replicas may be on their way to one node, so two such waiting moves stopped every other shard from leaving the dead node. A leader now tells the meta group that its newcomer has arrived, which needs format 8.
And a node that returns may have the row only in its log, where no fetch sees it. It now reports that it may have older copies while it has entries that it does not know to be committed.

**A wrong first version** took the node out of the group with its vote. When it came back nobody sent it entries, so it could give only rows that the change log vouched for, and no verdicts. The `stormy` seeds found that once in about 2,000.
It now stays as a learner, catches up, and gives everything.

**Cost.** Removing a dead node waits for one scrub of each of its shards, which runs beside the copy. If a shard has lost rows, it waits for the operator, and that shard makes no other move meanwhile.

**Tests.** `a_node_that_is_down_for_long_while_it_is_drained_still_gives_its_last_copy`, and the last three in `raft_nodes/older_copies.rs`.
