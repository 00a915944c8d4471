# A last store that did not open kept every shard down

**Found by** an independent check of the operator's tools. Two disks were lost, and a bit was flipped in one shard's checkpoint or manifest on the third. The sound shards could not be read or backed up either, and `status` advised `accept-risk`.

**Cause.** That shard has no state, and a repair of any other group waits for every shard: each may hold verdicts, and the highest timestamp.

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

## Abandoning the shard

Only an operator can know that no disk is coming back, so it is a command. What should the shard be afterwards?

| Option | Verdict |
|---|---|
| Gone for good: the map marks it, and its keys fail | No seat ever looks free. But a share of all future keys is unusable, and every scan, consumer and backup needs a way round it. The only way on is still a new cluster |
| Rebuilt from what its log has left | The log has only the writes since a checkpoint, and needs that checkpoint's locks to be applied. Some rows would be there and some not, with nothing to tell which |
| Empty, and then restored from a backup | Chosen. It is a repair that has lost every entry, so the fences that exist keep anything from resting on them. The command says that sold seats look free until the restore |

**Transactions whose primary it was.** The failed attempt sold a seat twice because the primary could still commit. Here it cannot: the records are gone, the term has leapt past any disk that returns,
and a shard that asks is answered by a logged rollback. What remains is a commit that was acknowledged and not yet applied elsewhere. Its value was only at the primary, so nothing can save it. The dry run lists
those locks, for which a shard under repair now answers that one request.

An ordinary repair keeps its verdicts, and so can say for certain that a commit never arrived. An empty shard would say that of every commit, and buyers would pay twice. So its first checkpoint notes that the verdicts
are lost, and the repair's end then counts them as collected.

**Getting the new log elected.** My first plan was only to leap the term. On paper that loses every time that an old log leads: that leader hears the higher term, stands again at once, and its first entry is then newer than the new log.
Wiping the other logs first would destroy them even if the command is then refused. So a replica without a store stands aside for a second whenever it is asked. If an old log wins all the same, the empty store is discarded
like any that a repair gave up, and the command can be repeated.

**Only the first replica takes the command.** Two that went ahead at once would each give up what the other had begun to commit.

**`restore --shard`** was needed with it, since `--overwrite` would have put the sound shards back to the backup too.

**Tests.** Four stories in `stories/repairs`, `abandon` in `raft_nodes`, and `cli_abandon_shard` on real processes. The seeds' operator gives the command by mistake whenever a disk is bad, and nothing may be lost by it.
