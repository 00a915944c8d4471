# Splitting a shard in place

**The problem.** A cluster could not outgrow the shard count that it was created with, except by a backup, a restore and hours of outage.
A show that turned out to be huge shared its shard for ever.

**The state of the work** is in [the last section](#what-is-built-and-what-remains). No user can start a split yet: `leasehold split` is hidden,
and nodes refuse it unless they were built with the server's `testing` feature.

## Split, and move afterwards

| | Split in place, then move replicas | Move slots between groups |
|---|---|---|
| Who decides | One entry in one log | Two logs, and a failure between them strands the slots |
| Locks, holds, counters | Already on the right nodes | Shipped during the pause |
| History and feed | Shared files | Merged into a live store with another safe point |
| From 12 shards to 13 | Relieves one shard | Evens out all |

Splitting won because a shard then only ever loses slots, and no record moves. Transaction ids, tokens, handles and cursors stay valid, and the newest map
tells every earlier assignment: climb from a slot's owner to its parent until the shard had been born. That count of born shards is the *layout*, and every
call names the one that it was planned under. Merging would undo all of this, and is not offered.

The rules for transactions, the feed, the birth of a replica and the order of locks were first checked in small exhaustive models, each with one split and without leases, holds or repairs.

## Decisions

**The child has no election.** The first design had the parent's leader stand in the child at once. That is four syncs in a row before the child serves: its
record, its own vote, a follower's vote, and its first entry. Instead every replica is born in the term after the split's entry, having voted for the leader that
logged it. No other can win that term, since any candidate begins above it. That leader takes office only if it still leads the parent when it applies the entry,
which happens once. One sync is left. Its first messages can reach a node before the child is born there, so the node keeps the last 64 for a planned child.
A replica that is born after its parent has lost that leader stands at once. A seed showed it waiting out a second timeout.

**The child travels as a checkpoint.** It may belong to another reactor, and its store needs a first checkpoint anyway. So a birth is a local snapshot whose rows
are not copied. Dividing the table is one step. From the order to split until the child leads, the steps took this long together, in a build with little optimisation:

| Open transactions | Locks each | Time |
|---:|---:|---:|
| 1,000 | 4 | 4 ms |
| 12 | 4,000 | 16 ms |
| 10,000 | 4 | 50 ms |
| 25,000 | 1 | 81 ms |

The first limit was 50,000 locks. That was wrong: a transaction costs ten times as much as a lock. The split now waits up to 10 s for a table of under 4 MiB.

**The node orders the two stores, and the engine does not.** The child's store must be durable, and named by a durable record, before the parent's checkpoint
passes the split. The first design chained tasks in the parent's flusher. But a store already keeps writes in memory until it is told that their entries are logged. So the
node holds that mark at the split, with the parent's checkpoints and retention, until the child lets go of a token. The engine only has to fork.

**A split ends when every replica is born**, or when the missing one is on a node that has been given up. The first design ended it 10 s after a majority. A replica
that is born after the end cannot be trusted, since it may have been moved away and back meanwhile, so it needs both peers. A node that was down for a minute, and one
later failure, would then have stopped the child while its parent went on. The price is that the next split, and moves of these two shards, wait for that node.

**The primary translates the feed.** A commit's record notes the layout that it was planned under, and the primary lists its shards under the consumer's layout.
The alternative was to send that layout with each commit, and have every consumer work out the heirs. After a split, a shard logs every guest's commit, even
without keys, so that a consumer finds it on both sides. That needs no mark on the transactions that were open at the split.

**Each replica says whether it is fit.** The meta group knows of moves, but not whether a replica is current, sound, or has as much free disk as its store takes. Adding that to the shards'
reports would have made it up to 2.5 s old. Asking only the parent's leader came next, and it cannot see its followers' disks. So the command asks all the replicas, and the refusal gives their reason.
At first each had to be fit to lead. A busy node often is not, for seconds after one slow sync, so now it only has to be current.

**A node that has missed a whole split is in doubt, not bad.** Its empty replica first counted as a lost disk, like any other. A seed then rebooted one more node, and the
child waited for an operator although nothing had been lost. If the node did have a replica there, its peers know that incarnation, and tell it so.
The model's rule that a late child is never trusted needs no code: once the split has ended, the map makes a replica wherever it lists one, and a birth keeps what it finds.

**Mending had to learn of it.** A peer that has applied the split may have dropped the child's rows. Had such a peer filled a parent's hole before the fork was durable, a crash
would have forked a store with neither the rows nor the hole. So the parent takes nothing from that entry on until the child lets it go.

## The pause in the simulator

The goal was under 100 ms. Links take 0.5 ms and a sync 1 ms. A coordinator that knows only the old map sends one call for a moved key, at each half millisecond around the birth.

| Call | Without a split | At worst |
|---|---:|---:|
| `lock` | 3 ms | 7 ms |
| `commit` | 4 ms | 13 ms |

A transaction that began on the parent then commits across two shards, in 6 ms. The birth comes about 350 ms after the plan, and nothing waits meanwhile.

## Measured on real processes

Three nodes on one busy machine, a build with little optimisation, and one shard of 500,000 rows, about 350 MB on each node. It was split five times under one writer of a moved key, which
sent raw calls. All three nodes were killed after the third split, and every row was read back at the end.

| Split | The write that met it | The median write |
|---|---:|---:|
| 1 | 7.6 ms | 1.0 ms |
| 2 | 10.4 ms | 2.0 ms |
| 3 | 5.3 ms | 1.1 ms |
| 4 | 6.5 ms | 2.4 ms |
| 5 | 11.1 ms | 1.2 ms |

The three nodes' stores took 1,058 MB before, 1,621 MB just after the last split, and 1,075 MB ten seconds later. That is one run, on disks that sync quickly.

## What the plain checkout pays

One byte in each call for the layout, and two comparisons where a request is served. A cluster that has never split logs and stores nothing more, but for a few bytes in each checkpoint.
After a split, a commit's change record has two or three more bytes, and the primary decodes a carried value once more when it drops it.

## What is built, and what remains

The map, the meta group's steps, the shard's division, the birth of replicas and the store's fork are built. Coordinators, the feed, backups and the operator's
commands follow a split, and `status` shows it. The simulator's checks follow keys. Seeds split in the shape `splitting`, and real processes with `chaos --faults split`, in a build for tests.

Before users may split:

- A repair that loses the entry of a split that has not ended. The split is then logged again, and its second child knows nothing of a first one whose disks may come back.
- `abandon-shard` refuses while a split is planned. A parent that loses all its disks in that time has no way out.
- Splits among the faults of every shape and of every `chaos` run, a run with a shard of 10 GB, and a sale night from 12 shards to 24.
- `leasehold local` remembers the shard count that it was founded with.
- The operator's documentation, and taking the command out of hiding.

Later:

- Each shard's size, load and hottest tags in `status`. Leaders are still evened out by count.
- A move that follows a split copies the other side's rows too, if their purge has not run yet.
- A coordinator learns of a split only from a refusal. Replies could name the layout, so that it fetches the map early.
