# Restoring in parallel, and going on

**Problem.** One process read and wrote every byte, one thread replayed the commits, and an interrupted restore began anew.

**Tasks.** The base is cut into lanes of neighbouring keys, and the commits into up to 64 lanes by slot. A task is up to 36 MB of one lane, and runs on the leader of a shard that it writes.
It writes each key once. A quiet hour has one small part a second, which each of 64 lanes would fetch. So the commits are cut into stages, each with as many lanes as its segments have parts.

**Deletions.** The old restore first gathered the keys that end up deleted, and never wrote them. That ties every task to all later commits. In an empty cluster it now just replays the deletions.
Among other rows it may not, since a key can be the cluster's own, so that case keeps the old way, in the command.

## Where the progress is kept

| Option | |
|---|---|
| A file beside the command | A container loses it. Half-replayed rows could then not be told from the cluster's own. |
| In the backup | A restore should need no right to write there. |
| In the meta group | `status` could show it, but it takes a new command and a new stored form. |
| **A row** | Chosen. It lives exactly as long as the rows, and its lock lets one command take over from another. [Earlier](bugs/restore-repeated-later.md) this was rejected since scans show it. It is now written only to a cluster that was empty, where that is a warning. |

**Wrong guess.** A restore dropped that row from what it loaded. An independent check backed up a half-restored cluster, and that backup restored without a word.
The row is now loaded under another name, and the restore ends with an error.

## One range

Deleting the range and replaying it would show applications sold seats as free, and fill the feed. So `--prefix` works out the moment's rows first, and writes only what differs.
It runs in the command, since a range is spread over all shards, and any lane of the commits can have a key of any shard. It needs no record of its progress.

The same check found that `delete --prefix` took a new snapshot after an outage, and so deleted a row that was added after it began. It now keeps its first.

## Tested

Six restores of a continuous backup with TLS, into four nodes, ran under random faults: nodes paused for up to 13 s or killed, splits, the command killed, and a second command started while the first was paused.
Each equalled its source. CI has a short one.
