# Splitting a shard in place

**The problem.** A cluster could not outgrow the shard count that it was created with, except by a backup, a restore and hours of outage.
A show that turned out to be huge shared its shard for ever.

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

The first limit was 50,000 locks. That was wrong: a transaction costs ten times as much as a lock. The next was to wait up to 10 s for a table of under 4 MiB.
A far larger table deposed its leader, so it is [now divided in steps](bugs/split-never-ends.md), and the child travels as it is.
The wait then only did harm: 2,400 holds on each shard made [every split take 11 s](fleet-8.md#a-third-of-the-fleet), even with no load. The limit is now 128 MiB.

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

## Repairs

A repair can lose the entry of a split that has not ended, and the child's whole log with it. The map still says planned, so the parent splits again.

| When | Result |
|---|---|
| After its repair, as first built | The parent's roll call fetches only the values that are filed under the parent. One that a primary keeps for the child meets no vote there, and is dropped: half a commit. |
| Never: the child is abandoned | It gives up rows that the good disk has. |
| Before its repair, and the child inherits that | The child holds its own roll call, and gets its values like any repaired shard. |

The last was built. The second child begins in a term that has leapt, so the first one's log loses to it. Its incarnations must leap too: a disk that came back told the new replicas that they were
superseded, and the child stopped at the next failure. A guard that kept the parent from applying verdicts before it had split was written and removed again. No story failed without it, since the child's repair writes values without their votes.

**An abandoned parent bears no child.** Its empty child would begin in a later term, win, and replace rows that had survived. So it logs the split without a birth, and its nodes make empty replicas
where they have none. Those are rebuilt, or the operator abandons the child too. Having the meta group end the split instead would deadlock if that is under repair as well, since it waits for the child.

**`--intact` waits for the birth.** A seed vouched for two disks, of which one had not yet replayed the split. The child counted one log, and began a full repair, which ended a consumer.
The first fix ignored that word while a replica may be unborn. The child then went on asking for it, and four of 3,000 seeds never recovered, since their operator attends to the first node that asks. It now keeps the word, and waits.
A later seed ended the split without the vouched node, which was being drained. The map gave it an empty replica, which did not count either. At first only its own node counted it,
since from afar it looks like the replica that the map makes on an old disk. But so does any log without proof, the operator vouches for all the disks that are left, and `status` promised a peer's operator that nothing would be lost.
In `rebooting` seed 4100012 that operator ended every hold. Peers now count it too. A disk that is known to be empty or old still does not count.

**A parent that is behind bears at its leader's word.** It used to bear only after its snapshot. An old store with the last copy of a lost row gets none until an operator acts, and beside one bad disk the child stood still for that long.

A replica of a shard that the map has forgotten is now deleted. It used to stay, and would have met the next child of its number.

Holes needed no change. A test opens them on two replicas of every row at each step of a split, and `chaos` has run splits among flipped bytes.

## Growing under the sale night

`scripts/grow --rate 10000 --secs 45` goes from 12 shards on three nodes to 24 on six. All nodes and coordinators shared 14 cores of a machine with a load average of 50 to 100, and one disk with other work.
The splits took 7 s, and the moves 30 to 45 s more. No run refused anybody, lost a lease or failed its audit.

| Data on | Plain p99 | Growing | Worst second while splitting | Worst second while moving |
|---|---:|---:|---:|---:|
| tmpfs | 26 ms | 36 ms | 66 ms | 59 ms |
| ext4 with `discard` | 36 ms | 225 ms | 63 ms | 334 ms |
| The same | 29 ms | 945 ms | 69 ms | 1,188 ms |
| The same, for 40 s | 36 ms | 157 ms | 68 ms | 347 ms |

So the splits are cheap, and the moves are not. The first guess was the scrubs that guard each move, which read 550 MB a second. But those run throughout, and the bad seconds came late, as moved stores were deleted.
Early deletions free little, since the other half still links the files.

A store is now deleted a mebibyte at a time. In two more runs of 42 s on that disk, the p99 went from 18 to 30 ms, and from 24 to 94. Their worst seconds were 42 and 133 ms, so the spikes have gone.
The second rose steadily as the replicas spread, beside a whole test suite, and its cause is not known. The goal of at most twice the usual was [missed on an idle machine](nights-of-0.4.md#growing) too.
The stores took 5.0 GB after one night, and 6.8 after the second with its new rows. The runs were too short to show them shrink.

## A shard of 10 GB

`scripts/full-shard --gb 10 --secs 420 --split-at 40`: one replica at 2,500 transactions a second, with its files dropped from the page cache, at low priority on the same busy machine.
The split took 0.8 s from the command. The seconds around it had a p99 of 22, 20, 25, 24, 21, 19 and 14 ms. The store went from 10.2 GB through 12.0 to 10.9 in four minutes, with the night's new rows. The audit was clean, also after a kill.

That run cannot say what the rewrite costs. The median second had a p99 of 10 to 220 ms during it, and 124 ms before the split. 10,566 arrivals were refused, in bad seconds before the split and two minutes after the rewrite.

## What remains

- A mend that spans a split can leave a few rows of the other side in a store. No call sees them.
- `SIZE` counts shared files in both halves until they are rewritten, so a second `split --to` just after the first asks for more free disk than it needs.
