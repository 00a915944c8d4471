# The end of a published row names the key's last real write

## The problem

`restore --shard` must bring back a lost sale, and must not undo a refund. It told them apart by the key's newest version: a deletion since its start was a refund. A basket that lapses leaves just such a deletion, [so the sale stayed lost](bugs/shard-restore-skips-a-held-seat.md).
A key can have had both, in any order, and a restore's repeat may come days later, when only the newest version is left.

## The options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Walk the key's versions, or read the feed | Exact only within the history window, and a large shard takes longer than that |
| Fail, and name each key that has a deletion | Every repeat after a real refund would fail, which works today |
| A flag on the deletion | A basket that follows a refund would hide the refund |
| Refuse to publish on a shard that is being restored | It stops that shard's baskets for hours, or for a week if the restore is left, and does nothing for those that are open |
| Read the earlier row when the shard deletes the published one | A read of a cold row for each lapse, on the path of handoffs |
| **The deletion carries the timestamp** | Built |

## How it works

A detach reads each key's newest row anyway, to see that it is absent. That row says when an application last wrote the key: at its own version, or at the time that it carries. The log entry, the hold's list and the debt pass that on, and the deletion stores it after its header. So any number of baskets keep one answer.
Only a restore's question looks at it. To every other reader it is a plain deletion.

A hold's own commit that deletes a key which it has published is a withdrawal too. The client adds that deletion to every published key that the sale does not write, and a shard cannot tell it from one that the application asked for.

## Cost

Eight bytes for each published row in a node's memory, up to ten in the log, and eight in its deletion. Every commit tests whether its transaction has published anything, and no row is read. It was not timed.

A basket that was published before `finalize` has no such timestamp, and replicas of both builds must store its end alike. So a restore first has the shard log that these end in withdrawals too, which name the earliest time. Any real write of their keys was before `finalize`, and so before the restore.
