# A restore is one record in the meta group

## The problem

About twenty files in `bugs/` are of restores, and testers found more in 0.4.1. Most have one cause. A restore's state was in four places: a marker row, a copy of it on each shard, the names of snapshots, and the shards' flag. No two changed together, so an interruption between any two calls was a new case. Nothing said that a restore had ended. And the logic was in the command, where only real processes could test it, at the few points where a lock could hold it up.

## The design

The meta group keeps `Restores`: the last restore into the empty cluster, and the last of each shard's missing rows. It is replaced whole, by a compare-and-swap on its version, and the same log entry names or drops the snapshots that it needs. The meta group knows no more than that. The steps are in `crates/backup/src/restore`, behind a trait of seven methods, so the command and the simulated nodes run the same code.

| Into | Phases |
|---|---|
| An empty cluster | Closing or Reclosing, Loading with its progress, Loaded, Ended |
| A shard | Unfinished with its start and ranges, Ended with the loss that it made good |

Two things stay outside it, beside [what a shard must know](#what-the-record-alone-could-not-do):

- **The shards' flag,** so that no half-restored row is served after the meta group has gone back.
- **One marker row,** written once. A backup has only rows, and a continuous one must know of each moment whether its cluster was half restored. It also names the backup, so a restore can begin again after the record is lost.

`--overwrite` and `--prefix` have no record. They replace rows by the operator's word, so a repeat is the same as a first run.

## Options

Nothing here is on a checkout's path, and the rows are written as before, so no rates were measured. A save of progress takes two calls to the meta group, where it took a transaction.

| Question | Option | Verdict |
|---|---|---|
| Who runs the steps | A node, as a job | It would need the backup's keys for good, and a file or pipe goes through the command anyway |
| | The command | Chosen. Any machine can go on |
| The meta group's calls | One for each step | Each would need its own rule for late copies, and a format to change |
| | Compare-and-swap | Chosen |
| A repeat after the end | A new restore, once the command has acknowledged the end | A kill between the acknowledgement and the exit is the same bug again |
| | It writes nothing | Chosen. The price is that `--shard` cannot undelete twice from one backup. `--prefix` can |
| The lost ranges after a reopening | The shard's own list for old snapshots | It merges them with those of earlier losses |
| | In the record | Chosen, up to 2 MiB |
| Telling a loss | The shard's count of its losses | It would need no snapshot for a whole cluster. Not tried, since the snapshot is the tested way |
| A restore that 0.4.1 or 0.4.0 left unfinished | Adopt its marker and names | It would keep their parsers, and 0.4.0 closed no shard |
| | `finalize` refuses, and names the steps | Chosen. 0.4.1's command works until then |

## What the simulated nodes found

Each test does one thing at every step in turn: it stops the command, lets a buyer in, runs a rival to its end, splits a shard, or loses rows. All of them take seconds. Their first run found three mistakes in the new design, which the older tests on real processes had passed.

1. **A lost answer made the swap loop for ever.** Its repeat met its own change, wrote again, and lost that answer too. It now stops when the change has nothing left to do.
2. **The record was read before the shard.** A rival that ended in between left a reopened shard and no record, and the run was refused. The shard is now read first.
3. **An unsafe recovery took the record back to Closing.** The repeat took the restored rows for an application's, gave up, and opened the half-restored shards. I had assumed that the record is never behind the rows. Closing now counts only if there is no marker and no shard has lost anything.

## What changed for operators

A restore that meets a shard which has been open, and has rows, needs `--overwrite`. 0.4.1 went on in some such cases, and replaced what applications had written after a `reopen`.

That includes a shard that was abandoned, since it loses its flag and takes blind writes. I first exempted it, so that the repeat would need no flag, and that replaced such a write.

A run that is still going when an operator opens one of its shards [fails at its next batch there](bugs/running-restore-replaces-a-sale.md).

## What the record alone could not do

Testers found that a shard must know two things itself, since an operator can change it or the meta group without the other: which run has closed it, and [that a restore of its loss has begun](bugs/shard-restore-loses-its-record.md). They also found that a closed shard [is not yet a checked one](bugs/restore-repeat-trusts-an-unchecked-shard.md), which took the phase Reclosing.
