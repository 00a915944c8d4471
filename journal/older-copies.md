# Every old store ends in one place, which first saves its older copies

**The problem.** An old store may have the last copy of a row that nothing vouches for. Five mechanisms protected it: a refused snapshot, a held move, one fork, a list of unread stores, and a departed replica.
Each knew some of the cases. Four open bugs lay between them: a store that had missed a split, a second old store, a shard without a majority, and deleted rows that stayed in a store that was kept whole.

| Option | Result |
|---|---|
| Withhold the snapshot in more cases | Tried earlier. The replica stays behind, a split never ends, and the old store keeps every deleted row |
| Keep every old store whole while its shard or an heir has holes | A prototype ended the two losses. It doubles the disk, and keeps deleted rows |
| Copy the holes' ranges, from a list of holes that the reactors share | Not built. A shard that has lost a range on all replicas would keep a copy of what it can read anyway, and could not be moved |
| **Each replica on the node looks at the old store, and copies the versions that it cannot read** | Chosen. The copy is empty unless the store really has more |
| Also keep the copy as a source to mend from | Not built. It needs a format, and a replica can probe only one store of its own. Instead the fork stays whole for as long as it could still be vouched for |

**How it works.** `mend/retired.rs` lists a node's stores. A retired one is deleted once the replica of its shard, and of each heir on the node, has released it. A replica without holes does so at its next tick.
One with holes first copies what it lacks into a store with an empty checkpoint. That store is retired too, so the same code looks at it again after a restart, or when some of the holes close. No format changes, and 0.4.1 keeps such a store as one that it cannot read.

**What went.** A leader no longer tracks which old store is newer, which rows are outdated, or what an operator has forgone for a majority. A failed fork no longer refuses the snapshot. A replica with older copies now catches up, where it used to stay behind until an operator came.

**Wrong guesses.**

- *The old store has the old rows.* After a restart it has only those of its checkpoint. The rest are in its log, and it never hears that they have committed. The first test that asserted "the older copy is kept" failed for that reason, and the old code had deleted such rows unseen. Now a copy of the machine applies the log's tail to a store of its own.
- *Only snapshots and moves delete rows.* A parent that reaches a split after its child was rebuilt discards the fork, and then drops the child's rows. That fork is now retired like any store.
- *One copy for each shard.* A store is filled in the order of its keys, and the two parts of the rows interleave. So there is one for each part.

**Cost.** Nothing while no replica on the node has holes, except that an old store goes one tick later. With holes, a snapshot waits for a checkpoint of the old store, and each start copies the older copies again.
A crash in the few milliseconds between the copy and the deletion leaves two copies, until the rows are given up.

**The simulator** now judges each store that is deleted, in every seed: it must not have had the last copy of a version that its shard has lost. With the planted bug `older_copies_go`, one of 600 `stormy` seeds failed that check, so the scripted tests do most of the work. Its excuse for a call that waits for the only sound copy is about a node that is down, and not about old stores, so that stays.
So does the excuse for a range that is lost beside a replica that no log reaches, which [no design can mend](bugs/hole-on-the-third-replica.md#what-cannot-be-mended).
