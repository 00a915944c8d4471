# After a restore, a named consumer began at the present

**How it showed.** An outbox was four commits behind when its cluster was lost. On the restored cluster it started as usual, with its name and no cursor. It got none of the four, and no error.

**Cause.** A backup has no names, and a new name makes the same request as a forgotten one. An unsafe recovery of the meta group had [the same fault](repair-forgotten-name.md).

**Fix.** Before its first row, a restore of a whole cluster tells the meta group, unless the backup is that cluster's own. Then:

| The consumer comes with | Before | Now |
|---|---|---|
| Only its name | Began at the present | `too_old`, and `status` lists it |
| A cursor of the old cluster | `invalid`, for which the manual has no step | `too_old`. Until the restore it is still `invalid`, so that wrong endpoints make nobody rebuild a copy from them |
| Its name, and a timestamp from before the restore | Went on from that number in another cluster's feed | `too_old` |
| Only its name, before the restore, as under a supervisor | Got the restored rows as commits, and none of the deletions or older values | `too_old`, also while it runs. A name that said where it begins, such as a continuous backup, goes on |

The meta group decides all of these, so every client has the fix.

**Two ways in which the last row was never told.** Each left a deleted seat in the consumer's copy for good.

| It | Cause | Fix |
|---|---|---|
| Had had a commit before `restore --overwrite` | Such a name was spared, as one of this cluster's own. But the old cluster's consumer gets the first sale too | It is lost as well. A consumer that really is this cluster's pays with a `too_old`, unless it gave `since` at its first start |
| Lost its gateway before its next report | It reopened from a cursor past the restore, which passed for a new snapshot | An opening says whether its place is a cursor, and only a timestamp begins such a name anew. Refusing just the first opening would fail again when that answer is lost |

**The same kind.** After `abandon-shard`, with or without `restore --shard`, the name survives and the shard refuses its old place as `too_old`. That needed no change.

**Not chosen.** Putting the names into backups would spare new names their first `too_old`. But old backups lack them, a name may be younger than the backup, and a place in the old feed means nothing in the new one.

**Cost.** On a restored cluster every new name needs a place at its first start, or a `drop-consumer`, for good.

[A bare timestamp](timestamp-of-a-lost-cluster.md) needed a fix of its own.
A name that runs through the restore gets restored rows until its next report, for up to 10 s. They are this cluster's commits, in order and with none left out, and `too_old` follows. So that is no wrong answer.

**Tests.** `cli_consumers_restored.rs`, and the two tests with `a_restore` in `meta/consumers.rs`.
