# The final check of 0.5.0

**On 8f70c728 the check found no lost commit, wrong read, zombie commit, late handoff or fault in the feed.**
Six live holders lost their leases, each when three or more machines booted at once, which the manual allows. [A shorter repeat](#the-repeat-on-deb4108e) after the last fix found none either.

The tester is a model that wrote none of the product, and the verdicts on the [alarms](#alarms) are model-labelled. It read the manual and the changes since 4b92809c.
It then ran the unchanged programs as processes on one shared machine, each in its own network namespace, with their disks in memory. The recorders and checkers share nothing
with `leasehold check`, and are not in this repository. [Earlier checks](final-check.md) have their own page.

## The promises

They come from the customer's brief and from [promises](../docs/promises.md), [transactions](../docs/transactions.md), [holds](../docs/holds.md) and [the feed](../docs/feed.md).
The counts are those of the [checkouts](#checkouts), unless the row names another test.

| Promise | How it was checked | Checks |
|---|---|---|
| P1: an acknowledged commit is never lost | It is in the feed with its timestamp, and the last scan equals the feed | 189,120 |
| P2: one outcome, on every key | A commit shows whole and once, and a refused one never. Each write counts its row up by exactly one | 189,120 commits, 312,994 writes |
| P3: snapshots | A read is committed, and no older than any commit acknowledged before it began. Rows that are written together are read equal | 656,757 rows, 211,765 pairs |
| P4: freed within the lease plus 2 s | A waiter's grant, timed from the holder's kill, pause or cut | 21,649 |
| P5: a live holder keeps its locks | It holds for 1 to 2.2 leases of 2, 3 or 5 s, beside a waiter who must see its write. No fault excuses a loss | 30,398 |
| P6: no zombies | A holder that was silent for 1.2 leases wakes and commits. The Rust one has its own check of the lease switched off | 30,932 |
| A detached hold lasts for its `ttl` and no longer, has one buyer, and comes free in 2 s | Up to two webhooks race, in any of three languages | 5,402 resumes, 2,743 lapses |
| The feed gives each commit once, whole and in order, across parts and cursors | Its consumers are killed, paused and resumed. Their parts must add up to what 4b92809c's reader gives afterwards | 1,071,735 commits |
| Counters, serializable transactions, rows with a ttl, past snapshots, tokens, aborts, and backups that restore to their timestamp | [Mixed transactions](#mixed-transactions) | 154,070 commits |
| Every promise holds through an upgrade and `finalize` | One of those runs begins on 0.4.1 | 20,175 commits |
| One old disk loses nothing, and any two nodes serve after plain stops | [Stops](#stops) | 253 clusters |

The latest handoff came 1.36 s after its lease. Another 2,467 fell beside a time without a majority, for which P4 promises nothing. Each of those came within 4 s of that time's end, or of its lease's.

## Checkouts

Go and Java clients go through gateways, and Rust clients go directly. Every call is recorded on one clock. Four victims take locks again and again, and are then killed, paused or cut off, 823 times in all.
For one of them it is its gateway that fails. The 13 runs lasted 37 minutes together, with 217 episodes of faults and 50 splits. Four were beside a `bench sale-night`, which passed its own audit each time.

| Aimed at | What was done | Runs | Latest handoff after the lease |
|---|---|---|---|
| A leader's wait for its last follower | One replica is away, and a second is paused, cut off or killed for up to 3.2 s. Or the first returns just as the leader loses its peers but still hears another node. One run has TLS | 3 | 1.28 s |
| Heartbeats that lie with that follower | One replica is dead, coordinators reach only a second, and that keeps losing the third. One run has TLS | 2 | 0.71 s |
| A client whose answers are all late | On 10 nodes, every round trip of one live holder takes 0.3 or 0.9 s while nodes fail | 2 | 0.38 s |
| The budget for shards' questions | Storms of 3,000 locks on 96 shards, under partitions and one-way cuts. Storms of 800 while a node pauses for 0.3 s at a time and loses links | 2 | 1.36 s |
| A lost zone | A node of another zone runs a third of the time, with TLS, splits and 1,900 checkouts a second | 1 | 0.70 s |
| The feed's pace | Three parts on 70 shards, with splits and failovers, at 5,200 checkouts a second of the 10,000 offered | 1 | 0.47 s |
| Splits beside holds | 12 splits beside 100,000 holds, while nodes fail. In the other run `bench` stopped at its share of the nodes' memory for locks, so it had fewer holds and no sale | 2 | 0.64 s |

The checker named each of seven falsifications of a clean record: a dropped, a repeated and a misordered commit, a stale read, a late grant, a lost lease and a zombie.

## Mixed transactions

An earlier tester's load and checker mix every feature, from Rust and Python, with feeds, backups and restores. Five runs lasted 14 minutes together, with 453 faults and 103 splits.
The faults include power cuts, wiped and old disks, damaged files, lossy links and lost zones. Two runs have TLS, and one has many large transactions.

That checker also reports 123 conflicts of transactions that only write, as it does on earlier builds. Its Python load asks for a start timestamp, and so causes them.

## Stops

In each of 140 new clusters a node's disk is copied, by files or by blocks. Commits go on without a second node, the first two stop, and the old copy is put back and started, with or without its marker.
Nodes stop by SIGKILL, by SIGTERM, by SIGUSR1, or by SIGTERM as process 1 or with `--keeps-shm=false`. Of the clusters, 43 were finalized on the way, and 37 mixed this build with 0.4.1.

No acknowledged row was ever read as absent. In 23 clusters a shard [waited for an operator](../docs/promises.md#old-disks), so its rows were not read at the end.
Each of those had the old disk and a second node whose stop had voided its marker. None of the 25 with plain stops waited.

In 113 more clusters, nodes were stopped by SIGTERM and SIGKILL in random orders, and a random two then had to serve, seven times over. They did, but for the two alarms below.

## Alarms

None was a broken promise. The first two are from 13 rehearsals on 4c76cb8f.

| Alarm | Cause |
|---|---|
| Handoffs up to 6.4 s after the lease, in a partition of two nodes from three | A replica returned just as its peer lost both the holder of its receipts and the meta group's majority. The shard then waits until the cut heals, [as the manual says](../docs/promises.md#the-fault-model). 4b92809c does the same, and the same partitions with nobody away beforehand pass. |
| Six zombies and a late handoff | The tester's shell ended, and the kernel woke its paused gateway 1.6 s into a pause of 4.3 s. The gateway's log has the SIGHUP that came with that. |
| A time of day is refused as `invalid`, five times | The meta group had no majority at each of those times, and the manual says that such a time is refused. |
| 496 scans are refused as `invalid` during the upgrade | The new Python package called a gateway of 0.4.1. They end with that gateway. The manual upgrades the packages last. |
| One of six puts fails just as both nodes start, twice | All six were over within 0.7 s of the start, far short of their timeout, so it probably began before either node listened. Its message was not kept. |

Two tests were changed after their alarms, and [a second reader](#the-two-changed-tests) has checked both. The partition now keeps the meta group's majority with the replica that returns.
The puts now wait until both nodes listen, and none failed in the 63 clusters since.

The first alarm is worth knowing: **a shard can stay down for a whole partition although two of its replicas reach each other, and clients reach every node.**
In one of those partitions the meta group also replaced a shard's new leader as a "slow" follower, apparently on the deposed leader's word. That cost a copy and no answer.

## The repeat on deb4108e

One fix followed, on [when a shard repeats its question](bugs/handoff-on-nodes-that-are-behind.md). A second model, which wrote neither the product nor the tests, repeated the check on that build with the same scripts.
**It found no broken promise.** Three runs at a time shared eight cores.

| Test | Faults | Checks |
|---|---|---|
| Checkouts: 8 runs, 18 minutes together | 106 episodes: storms under partitions, a node that keeps pausing, a silent last follower, a lost zone beside a slow node, and late answers. Victims were silenced 390 times | 99,558 commits (P1, P2), 356,251 rows read (P3), 18,948 handoffs (P4), 12,752 live holders (P5), 27,276 zombies (P6), 1,752 resumes, 1,441 lapses, 384,326 commits in the feed |
| Mixed transactions: 2 runs, 5 minutes together | 178 faults and 33 splits, with TLS | 52,540 commits |
| Stops | An old disk in 6 clusters, and stops in random orders in 16 | No acknowledged row was read as absent |

The latest handoff came 1.40 s after its lease, in a storm on 96 shards. Another 942 fell beside a time without a majority, and each came within 4 s of that time's end, or of its lease's. The checker again named all seven falsifications.

| Alarm | Cause |
|---|---|
| `a live holder loses its lease`, 15 times, and `a live resumer loses its turn`, once | The checker puts each beside three or more machines that booted at once, as the manual allows. It prints only the first of each kind, and in both of those all five had booted. |
| `a transaction without a start timestamp conflicts`, 16 times | The Python load's, as [above](#mixed-transactions). |
| `two do not serve`, in 2 of 7 clusters | The first form of the test of stops, run on purpose: see below. |

The upgrade from 0.4.1 under load, the 100,000 holds and the feed's pace were not repeated. No run shows the fix's gain, which only the simulator has measured.

### The two changed tests

Both first forms were wrong, and neither second form was quite as strict. So each now has a third form, which passes.

| | The partition | The puts after stops |
|---|---|---|
| Why the first form was wrong | It demanded P4 of a shard whose replica returns after a second of silence, and reaches neither the other peer nor the meta group. [The fault model](../docs/promises.md#the-fault-model) says that it does not count yet | With its message kept, each of three failed puts said `cannot reach a cluster`, with `Connection refused` from all three nodes. Nothing is promised while no node listens |
| What the second form lost | It leaves those partitions out, although the other promises hold in them, and so does P4 after a shorter silence | Its 8 s begin later, its wait has no limit, and no put meets a node that has yet to listen |
| The third form | It keeps them all. It excuses only late handoffs, and only if the replica was away for a second and the meta group's majority is across the cut | It does not wait. A put is repeated only if all three nodes refused the connection, within the same 8 s |
| Its result | 14 partitions, of which 6 were excused, and 3 more cut off the meta group after a shorter silence. Excused handoffs came up to 5.3 s after the lease, and the rest within 0.62 s | 9 clusters, with the seeds of both failures. No put failed or needed a repeat |

## The other checks

The builders ran these on deb4108e, beside other work on a busy machine.

| Check | Result |
|---|---|
| The 237 scripts of earlier bugs | 235 hold. A hot row still commits too slowly after a burst on busy cores: 345 a second, where its script wants 600. The other script lacks the cluster's new name after an unsafe recovery, which `under_the_new_name_…` tests in its place |
| The upgrade from the real 0.4.1, with its folders, backups, `chaos` and clients | Passed |
| `cargo run --release -- demo` on a fresh clone | The books balance |
| New seeds | [Their own page](bugs/seeds-that-fail.md) |

On 8f70c728 a third script failed once, with 14 elections as a paused backup caught up, while two builds ran at a load of 100. With priority on eight cores it passed twice, at the same rates as 4b92809c, and it passed in the run above.

## Not run

- Real disks: no slow or full one, and no power cut that loses unsynced writes.
- More than 10 nodes, more than 5,200 checkouts a second, or the brief's storm of 20,000 locks. The feed's largest buffers were probably never filled.
- A node that is far behind on its peers without being paused. So these runs say little about a cut that begins behind such a queue, where the simulator has missed P4.
- TypeScript, published rows, named consumers, the order of commits, proxies, distant regions, unsafe recovery, and the erasing of deleted rows.
