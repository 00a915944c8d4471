# A last store that does not open keeps every shard down (open)

**Found by** an independent tester of the operator's tools. Two disks were lost, and a bit was flipped in one shard's checkpoint or manifest on the third. The sound shards could not be read or backed up either, and `status` advised `accept-risk`.

**Cause.** That shard has no state, and a repair of any other group waits for every shard: each may hold verdicts, and the highest timestamp.

**Done.** `status` and the manual say that this is a lost disk, as `a_last_store_that_does_not_open_needs_a_backup` shows.

**Failed attempt.** A repair stopped waiting for a silent shard after a second. The sound shard then served, and the test below passed. But with Ann's primary only cut off, and her lock on the seat among the lost entries, both she and Bob
committed that seat. `a_shard_waits_for_every_primary` fails too. It was undone.

**Why the broken shard cannot answer instead.** Its replicas do elect a leader, which has the log and no store. A repair needs three things of it, and all are in the checkpoint that it cannot read:

| A repair needs | Without it |
|---|---|
| A logged rollback of its open transactions | It can commit nothing, as its followers have no log. Nor can it promise to repair itself before it serves, since the checkpoint says whether that repair has ended already |
| The values that its commits carried for the repaired shard | A seat that an acknowledged commit bought reads as free, and is sold again |
| Its highest timestamp | Only the oracle's leap and the operator's clock keep timestamps from being used again |

That would matter less if the shard were gone for good. But no node can know so: the store is tried again every 5 s, and opens as soon as somebody puts the file or another disk back.

**Weighed on paper.** Replaying the log into a new store works only until the log is first trimmed, at the shard's first checkpoint. Starting the shard empty would answer that its sold seats are free, and that its verdicts are absent. Guessing a manifest from the files
cannot tell live tables from replaced ones, and gives no locks.

**Open.** A safe way on needs an operator's command that gives up a whole shard for good, and a backup that leaves it out. That is a feature, and was not built.

**Test.** `sound_shards_serve_though_the_last_store_of_another_does_not_open` is expected to fail.
