# The final check

Every earlier test was written with sight of the code. This one was written from the design and the manual
alone, with a recorder and a checker in Python that share nothing with `leasehold check`. They are not in
this repository.

It has been made five times. **[The fifth check](#the-fifth-check) is the latest. It found no wrong answer. A few handoffs were late, on starved nodes
and behind a throttled leader.**

The first, on 95aa859, found no violation. On earlier commits it found one wrong answer in the shell, which is
fixed, and one sentence of the manual that promised too much. [A second check](#the-second-check-on-8383166),
[a third](#the-third-check-on-147d8e0) and [a fourth](#the-fourth-check-on-e2c553b) follow it below.

## Method

Each run starts `leasehold up` with 3 nodes and 12 shards. Some 60 `leasehold shell --json` processes, and a
few Python clients behind the gateway, run transfers, seat sales and refunds, blind writes, scans and long
holds. Holders are killed or paused while rivals wait, and others in the middle of a commit. Every line sent
and received is recorded on one clock. `bench sale-night --rate 1000 --no-cuts --outside-faults` runs
behind them, and audits its own books.

The faults are SIGKILL and SIGSTOP for one, two or all nodes, SIGTERM, quick repeated restarts, an emptied
folder, an old folder, a restart of all without their marks in `/dev/shm`, two nodes that commit alone
before one dies and the other loses its folder, and a killed or paused gateway.

Each value names its writer, and each explicit transaction also writes a marker row of its own. The checker
rebuilds every row's history from the commit timestamps, and compares every read with it.

| Commit | Recorded runs | Transactions | Faults | Alarms | `chaos --secs 60` | Its violations |
|---|---|---|---|---|---|---|
| 7dc134f | 3 of 300 s | 158,595 | 75 | One run: the checker's fault, below | 8 seeds, 200,008 transactions | 0 |
| 278ac39 | 3 of 300 s | 148,029 | 78 | One queue out of order, below | 8 seeds, 203,332 transactions | 0 |
| **95aa859** | 3 of 160 s | 93,582 | 60 | None | 6 seeds, 147,605 transactions | 0 |

The last seeds were 880311 to 880313 and 880321 to 880323. The machine had 32 cores and a load average of
50 to 100, so the times below are not performance figures.

## The promises, on 95aa859

| Promise | Check | Count |
|---|---|---|
| P1 | Each acknowledged commit is in the last scan, which is the same after all nodes are killed | 77,257 commits with writes |
| P2 | No read shows a transaction that failed. One killed in its commit shows wholly or not at all. | 251 killed: 43 committed, 208 did not |
| P2 | `outcome` of an unknown commit agrees with the rows | 1, and 17 on the two earlier commits |
| P3 | All of a transaction's reads fit one timestamp, its own if it read before locking. Balances add up. | 71,506 transactions, 21,438 scans, 833,244 rows |
| P3 | A transaction begun after an acknowledgement starts at or above it, and each sees its own writes | Every `begin`; 7,330 own writes |
| No lost update | Each write follows the version that it read. Of blind writers the first wins. | 112,077 and 42,405 rows |
| Locks exclude | Nobody is granted a row between a committer's grant and its commit | 97,373 holds |
| P4 | A rival has the row within the lease plus 2 s of the signal | 378, of which 264 across a fault and 37 behind four paused waiters. Latest: lease plus 0.06 s. |
| P5 | A live holder commits after 7 to 15 s on a lease of 2 or 5 s. No other live transaction expires. | 57 holds, 52 across a fault |
| P6 | A holder paused for 3 s or more on a 2 s lease, or 6.6 s or more on 5 s, cannot commit | 256, of which 51 had no rival |
| Gateway | A killed application's locks are freed at once | 9, in 0.01 s |
| Readers do not wait out a lease | A read of a held row | 57, at most 0.08 s |
| Wait limits hold | A 2 s wait ends in `lock_timeout` | 57, in 2.00 to 2.01 s |
| Waiters are served in order | Three waiters, 0.4 s apart, with no injected fault | 4, and 65 of 66 on the earlier commits |
| Single lock calls never deadlock | Seats, locked in either order | No `deadlock` |
| One node's fault, or SIGTERM, fails no transaction | No `unavailable`, `unknown` or `expired` for a live client | 30 faults |
| Two of three serve | After two or all are killed, a commit and a scan succeed on two | 7, within 4.3 s |
| An old or empty disk proves nothing | With the only good copy down, no `begin`, lock or scan succeeds | 6 |
| A restart of all expires open leases | No lock from before it commits after it | 7 restarts |
| Replicas recover by themselves | `status` is healthy again | 60, within 6.6 s |
| No lock leaks | `locks` is empty at the end | 3 runs |
| A backup is one snapshot | Restored into 5 shards, the recorder's rows equal the history at its timestamp | 9 |

On all three commits the latest handoff came 1.32 s after the lease. The earliest came 1.72 s before a whole
lease had passed since the signal: a lease runs from the last sign of life, not from the pause.

## Can the checker fail?

Eleven changes were made to a clean record of 95aa859, one at a time: a lost commit, a refused commit that
shows, a torn scan, a missing row, a stale start, a lost update, a late handoff, a live holder expired, a
zombie's commit, two holders, and a leaked lock. Each raised the alarm meant for it.

## Findings

1. **An interrupted commit was called `invalid`** (9c59308). The shell answered so after SIGTERM, SIGINT or
   SIGHUP, and the commit then landed, three times in three. A script could have run it twice. Since 7dc134f it
   gives the real answer, or `unknown` after 2 s, without a token. Both were confirmed for each signal.
2. **A leader change can reorder a queue** (278ac39). The first of three waiters was served last. The row's shard
   had changed leader twice meanwhile, unprovoked, after a disk stall. Queues live in the leader's memory, so
   this is as designed, but the client's manual said "Waiters are served in order" with no condition.
3. **A false alarm** (7dc134f). The gateway was killed 6 ms into a commit that deleted two rows. The Python client
   settled it, and so gave no timestamp. The checker guessed one 56 s late, since a delete leaves no value to see,
   and reported stale reads and lost updates. It now bounds such a commit by its successor and its readers.
   The same record then passed, and failed again once doctored to hide that delete.

The first trial also reported dead shells. Some had been started while all nodes were down, and had said so.
The others got a signal, most likely SIGHUP when the recorder's parent exited, which led to the first finding.

## Not judged

- P4 and P5 while a majority, or the holder's gateway, was down: 423 handoffs and 80 holds. P1 to P3 and P6 were.
- Network cuts, damaged files, moving replicas and more than three nodes. Only `chaos` covered these.
- Real power loss. SIGKILL leaves the page cache, so nothing here shows that fsync is called in time.
- Wrong clocks, TLS, `accept-risk`, `too_old`, overload bounds and the count of heartbeat messages.
- `lock_if`, `skip_locked`, `lease_lost()` and `run`, which the shell does not offer.
- Election times, which a client sees only through P4.

## The second check, on 8383166

**It found no wrong answer. One run had late handoffs, of which one is not explained, and two seeds of `chaos`
failed through a fault of its runner.** It too was made without sight of the code.

### What the method gained

- A proxy of its own on every link between nodes, and in front of some coordinators. It holds or drops bytes, in one
  direction or both. Nodes are cut from one peer or both, and holders from all nodes or from all but one follower.
- A driver on the Rust client, which takes its start timestamp late, and has `lock_if`, `skip_locked` and `lease_lost()`.
- Transfers that read a row and then lock it. In two runs a node fails every second or two, while some clients' calls
  are held back and arrive after their retries.
- A gateway that is killed or paused 2.5 to 4.7 s after its application was paused.
- Nodes with `--cores 8`, under `bench checkout --clients 256` or `sale-night --rate 2000`. On 8383166 their shard
  workers used 261 s of processor time, and their loops 414 s.

Data was on tmpfs. All shared 14 cores with other work, at a load average of up to 84 on 8383166. Nodes then refused
7,046 of the recorder's calls as overloaded, and stalled by themselves for up to 1.7 s.

| Commit | Recorded runs | Transactions | Faults | Alarms | `chaos --secs 60` | Its failures |
|---|---|---|---|---|---|---|
| 74cb451 | 4 | 83,837 | 65 | 2: the checker's fault | 6 seeds from 990000 | 0 |
| 99dfd33 | 5 | 111,740 | 95 | None | 18 seeds from 990100 | 0 |
| **8383166** | 7 | 66,684 | 117 | 9 for P4, in one run | 55 seeds from 990200: 713,635 transactions, 2,665 faults | 2 |

### The promises, on 8383166

| Promise | Count | Result |
|---|---|---|
| P1 | 36,799 commits with writes; 21 emptied or old folders | Held |
| P2 | 598 clients killed in a commit, of which 13 committed; 5 unknown outcomes asked for | Held |
| P3 | 45,568 transactions, 451,780 rows | Held |
| No lost update | 54,416 rows. 8,545 transactions read before they locked, 6,360 of them during a fault. | Held |
| Locks exclude | 51,970 holds | Held |
| P4 | 1,245 handoffs: 396 from a holder that was cut off, 159 behind a gateway that failed later | 1,236 in time |
| P5 | 181 long holds, and 164 through one node alone, 153 of them through a known follower | Held |
| P6 | 866 zombies, 307 of them cut off | None committed |
| `lease_lost()` is true after a cut of a whole lease | 149 | Held |
| Replicas recover by themselves | 117, the slowest in 38 s | Held |
| An old or empty disk proves nothing; a backup is one snapshot; no lock leaks | 5; 7; 7 | Held |
| Upgrade from ec31f7d, killed with 169 locks held, 419 tables and 36 checkpoints | 69,782 rows | All there, and the locks free |
| A backup by ec31f7d, restored into 5 shards | 68,482 rows | All there |

Four doctored records joined the eleven: a stale read before a lock, a start timestamp that moves, a holder expired
behind a follower, and a late handoff behind a gateway. All 15 raised their alarm on a record of 74cb451, and on one of
two records of 8383166. The two late handoffs raise none in a run of ceaseless faults, where P4 is not judged.

### Findings

1. **Three rivals got a paused holder's rows 2.37, 2.38 and 4.73 s after its lease.** One node was being killed and
   restarted. A second logged stalls of 2.25 s within 2.7 s, and the third heard no majority. The expiry was logged as
   those stalls ended, and two rivals were served 0.15 s later. P4 excludes that time, though nobody injected the stall.
   The third rival waited 2.4 s more, while five leaderships moved and other calls took up to 11 s. Why is not known.
2. **Six rivals in that run were refused as overloaded** until after the deadline, and then served at once. A refusal is
   allowed, and the record cannot tell when those rows came free. The checker was left as it was, and counts them.
3. **The stalls do not seem new.** That run's seed and load were run on 8383166 and 99dfd33 side by side, at a load
   average of 64. Neither raised an alarm, and their longest stalls were 0.2 and 0.4 s. That does not clear the first
   run. Some of its stalls ended just as a snapshot was installed, so the loop may wait for a thread of low priority.
   [It did](busy-cores.md).
4. **`chaos` can fail with nothing wrong in the store** (seeds 990215 and 990251). It killed a coordinator in its last 0.1 s,
   and the successor died of the closing SIGTERM before it had written anything. `leasehold check` passes both histories.
   The runner now waits until a new coordinator handles signals.
5. **A false alarm** (74cb451). A `begin` succeeded while no shard had a proven majority. The Rust client's `begin` asks
   nobody, so it now counts only if it gives a timestamp. A `get` in that time now counts too.
6. **The gateway's page said that locked values are not counted.** A lock past 1 GiB of them is refused. The page is corrected.

### Not judged this time

- P4 and P5 without a majority, under ceaseless faults, or while a holder's only node was at fault: 960 handoffs and 373 holds.
- Real disks and power loss, wrong clocks, `accept-risk`, `too_old`, `run` and the count of heartbeat messages.
- Damaged files and more than three nodes, which only `chaos` covered, and adding or removing nodes.
- The order of waiters, but for two queues: nearly every wait met a fault.

## The third check, on 147d8e0

**It found no wrong answer and no late handoff.** On earlier commits it found three ways in which a cut that loses packets
delayed calls. Two are fixed, and the third remains in part, as a documented limit. It has a new recorder and checker, again
written without sight of the code.

### What the method gained

- Nodes and clients run in network namespaces, behind a router that drops packets silently, in one direction or both, for 3 to
  20 s. A node is cut from some peers, from the clients or from everybody. It may restart unseen, be in the middle of a copy, or be
  needed for the majority 3 s after it is back. Two runs have five nodes, and one drains, removes and adds them.
- Holders, waiters and idle clients have their own links cut: the Rust client, the shell, a gateway, and Python behind one.
- 32 clients call only around a fault. A call that waits for no lock must take under 2 s while a majority serves.
- A history of 8 to 20 s, `--memory-mib 64` and `--checkpoint-kib 512`, with values of up to 20 kB, so that stores write
  hundreds of tables. Snapshots are read for up to a minute.
- Two runs are on a real disk, with `--memory-mib 32` and the tables dropped from the page cache five times a second. The rest are on tmpfs.
- Overload from 80,000 arrivals a second at three nodes on one core, and from narrow links.
- A cluster of 81059a0 is killed under load and upgraded. One node is killed six more times as it starts and rewrites its stores.

| Commit | Recorded runs | Transactions | Wrong answers | `chaos --secs 60` | Its violations |
|---|---|---|---|---|---|
| Eight from dc63dbc to 3a0ca04 | 26 | 2,341,028 | 0 | 6 seeds | 0 |
| **147d8e0** | 9, with 96 faults of nodes and load | 655,189 | 0 | 994010 to 994014: 176,748 transactions, 253 faults | 0 |

### The promises, on 147d8e0

The counts include the upgrade run's first 47 s, which 81059a0 served.

| Promise | Count | Result |
|---|---|---|
| P1 | 460,828 acknowledged commits; 12 emptied or old folders | Held |
| P2 | 394 commits without an answer, of which 117 committed; 12,631 outcomes asked for | Held |
| P3 | 567,114 transactions, 6,898,900 rows; 1,501 reads of snapshots older than the history window | Held |
| No lost update; locks exclude | 1,566,598 rows; 805,929 holds | Held |
| P4 | 1,963 handoffs: 1,299 from a holder that was cut off, 1,237 across a fault of a node or overload | At most 0.16 s after the lease |
| P5 | 161 long holds, 91 with links to some nodes cut, and 255 through a cut shorter than the lease | Held, but for 4 under finding 3 |
| P6 | 1,434 zombies, 1,101 of them cut off | None committed |
| `lease_lost()` is true after a cut of a whole lease | 911 | Held |
| A call that waits for no lock takes under 2 s | 9,449 transactions of a busy client, 1,860 of idle ones, 1,192 just after the client's own cut | 0.55 s and 0.91 s at most; the last under findings 3 and 5 |
| Waiters are served in order | 499 queues of 4 or 16, 158 of them on cold data | Held: see finding 5 |
| Replicas recover by themselves | 96, of which 86 were timed | Within 5.7 s |
| Two of three serve; an old or empty disk proves nothing; no lock leaks | 9; 2; 9 | Held |
| Upgrade, with 489 tables and 43 locks held | 1, and 3 on earlier commits | All rows there, and 81059a0 then refuses the folder |

Fourteen doctored records each raised the alarm meant for them, on a record of 147d8e0 and on one of a512e64. On a fresh clone of
349505f the README's steps, the examples, and the manual's commands for TLS, backup and changing nodes did what they say.

### Findings

1. **Answers waited for TCP's backoff** (dc63dbc). This was known of idle clients, but it hit busy ones too. After a node's
   packets had been dropped for 14 s, calls took 8 to 10 s or failed. Seven handoffs were late, by up to 5.7 s after the
   lease. a512e64 fixed it.
2. **An idle client's first timestamp took up to 6.2 s** while one node was cut off (a512e64). It delayed `snapshot()` and reads
   of several shards, never a lock. 655c3f7 fixed it for a node that nobody reaches, and 46180db for one that is cut only from its
   peers. In that second case 113 of 2,686 calls took over 1 s before, and 5 of 2,669 after, the longest 1.5 s.
3. **The link between Python and its gateway has the same backoff.** On a512e64 a cut of 7.5 s cost a lease of 13 s, and a new
   transaction after a cut of 15 s failed. The gateway now caps its own wait, but cannot cap the application's. On 147d8e0, 4 of 77
   such holders lost their leases, each in a cut longer than [the manual](../docs/protocol.md#cuts-that-lose-packets) now allows.
   20 transactions had a call of 2 to 6.4 s after such a cut. The checker kept its limits, and lists these alarms apart.
4. **`add-node` can refuse an emptied node** (17c0f11, not fixed). The node had been cut off, drained and removed, and was started
   again at once at the same address. It learnt its old number from a peer. That happened in 6 of 16 tries, and in none of 24 with a
   pause of 1 s or more. Emptying the folder again helps.
5. **Alarms that were no defect of the build under test.** Three slow calls fell in the part of the upgrade run that 81059a0 served.
   One queue was out of order because the recorder had sent two waiters' calls at the same instant. On 5ee3779 a client was refused
   as overloaded for 1.8 s after a majority came back, which is allowed. A leaked lock on dc63dbc was a 40 s lease that still ran.
6. **This check missed the breach of P4 that 147d8e0 fixes,** in which two shards' leaders are cut from each other. Its runs with five
   nodes had no such cut until that commit.

### Not judged in the third check

- P4 and P5 without a majority, with a refused rival, or while a holder with few links met a node's fault: 202 handoffs and 492 holds.
- Power loss, slow disks, lost marks, damaged files, wrong clocks, `accept-risk`, `run` and the count of heartbeat messages.
- Links that lose only some packets or delay them, TLS under cuts, and kernels before 6.15.

## The fourth check, on e2c553b

**It found no lost commit, wrong read or zombie. On e2c553b two handoffs were late on starved nodes, and one pair of commits was
out of order.** Findings 1 to 5 were left open for [the fifth check](#the-fifth-check): e2c553b had only six runs, too few to clear what earlier commits showed. The recorder
and checker are new, and were again written without sight of the code.

### What the method gained

- One transaction mixes locks, `lock_if`, `skip_locked`, reads, blind writes and counters, from shells and from Python through three
  gateways. Some detach. Resumers then race, write more, give back, detach again or die, while a webhook repeats until it has an answer.
- Six consumers of the feed (named, in parts, from saved cursors) and `backup --follow` are killed, paused, or kept away for longer
  than the history window of 20 or 45 s.
- Each node has its own network namespace and `/dev/shm`, so a restart, a boot and a move differ. Besides the earlier faults, a node's
  link loses 6% of its packets, loses the large ones, or is throttled to 2 to 15 Mbit/s with a queue of 300 ms.
- `bench sale-night` runs behind them at 400 a second. In the *starved* runs it offers 3,000 to 10,000 a second to three nodes that
  share one or two cores with other work, at a load average of up to 83.

Runs last 100 to 200 s. Most have their data on tmpfs. 34 doctored records each raised the alarm meant for them, on d68b7ff and on e2c553b.

| Commit | Runs | Transactions | Faults of nodes | Late handoffs: throttled, starved | Other alarms |
|---|---|---|---|---|---|
| Five from d68b7ff to 3bf8e23 | 27 | 697,828 | 565 | 10, 22 | Findings 3 and 7 |
| 885cbeb | 46 | 1,267,829 | 996 | 84, 18 | Findings 3 to 7 |
| **e2c553b**, release build | 6 | 190,697 | 138 | 0, 2 | Finding 4 |

### The promises, on e2c553b

The seeds were 9001 to 9006. One run had five nodes, one a real disk, and one was starved. Clients met 1,317 faults.

| Promise | Count | Result |
|---|---|---|
| P1 | 85,633 acknowledged commits | Held |
| P2 | 69 commits without an answer, of which 19 committed; 3,808 refused; 5,775 outcomes asked for | Held |
| P3 | 124,814 transactions, 841,493 rows | Held |
| No lost update; locks and reservations exclude | 304,035 rows; 284,240 holds | Held |
| P4 | 3,237 handoffs, 1,783 across a node's fault; 680 from a silent resumer, and 1,202 after a `ttl`, `max_hold` or `abort` | 2 late, the worse 2.95 s after the lease. At most 1.02 s in the runs that were not starved |
| P5 | 483 holds longer than their lease, 69 through one node | Held |
| P6 | 701 zombies; 125 commits past `max_hold` | None committed |
| A hold survives its resumers, and commits once | 10,623 holds; 3,379 resumers that did not commit; 6,876 repeats told `committed` | Held |
| What `detach` accepts can commit | 7,600 committed as detached | None met a conflict or a shortage |
| Counters add up and are not oversold | 29,271 versions; 947 takes with a known answer | Held |
| `lock_if` and `skip_locked` | 29,235 answers; 11,564 refusals; 317 picks with a known answer | Held |
| A cycle fails one call; single calls never deadlock | 332; 12,017 | Held |
| Commit order through one process; 50 ms apart | 64,016; 85,652 | Held; 1 pair shared a timestamp |
| The feed is whole, in order and without a gap | 367,072 deliveries; 21 absences longer than the window | Held |
| `restore` of a followed folder: whole, `--until`, `--before` | 18 restores; 28 times placed, and 8 refused | Held |
| An empty, old or moved-back disk proves nothing | 11, with the only good copy down | Nothing was served |
| Restarts within a boot end no lease | 7 leases and 6 holds outlived a restart of all | Held |

### Findings

1. **A leader with a throttled link breaks P4** (3a673ff to 885cbeb), also under light load. Handoffs came up to 8.76 s after the lease.
   In the case that was traced the verdict was logged on time, and the throttled node went on leading for 5.1 s. The manual lists it as a
   known defect. The 8 throttles on e2c553b made none late.
2. **Handoffs are late on starved nodes,** by up to 8.17 s after the lease. In one traced case the rows were free in time and the rival's own
   call took 2 s. In another the nodes stalled and leaders kept changing, which P4 excludes. In a third a `take` was still refused over 4 s
   after the lease. Most were not traced, nor were the two on e2c553b, whose run logged stalls of up to 6.4 s.
3. **Twice a starved cluster did not recover within 90 s. Why is not known** (ed6c6d2 on one core, 885cbeb on two). Both followed some seconds without
   a majority under overload. Nodes then logged repeated stalls, of up to 22 and 18 s, and shards stayed without leaders. Both served again
   after the load had ended and the nodes were restarted, and had lost nothing. Four attempts to repeat the first failed, so there is no profile.
4. **A commit 76 to 141 ms after another's acknowledgement did not get a higher timestamp,** three times on 885cbeb and once on e2c553b. Three got the same
   one, and one a lower. All fell in a fault of a node, and in two the meta leader was just being replaced, so the primary may not have reached the oracle.
   But the manual says that a commit goes ahead after 0.2 s without an answer, and these took 2 to 116 ms. A caller cannot tell from the time that the order was lost.
5. **`restore --until` misplaced a time by just over the 2 s that the manual allows** (885cbeb, once). The time was a second after an outage, with the follower
   away. The manual says that such a time is refused. The timestamp chosen covers 12 transactions that began over 2 s later.
6. **Two live clients lost a transaction in starved runs** (885cbeb). A commit went unanswered for 13 s while nodes stalled and elected, and was settled as rolled
   back. A resumer on a 2 s lease, whose `resume` took 3.3 s while a link was throttled, lost that lease. Neither record shows whether P5's condition held.
7. **Two false alarms.** A counter went from 2 to 0 and back, and a refresh rightly moved past that: the checker now allows a row to return to a value.
   And a cycle needed no victim, since a boot of all nodes had ended one member's reservation.

### Not judged in the fourth check

- On e2c553b, 869 handoffs, 51 lost leases and 52 cycles that met a lost majority or ceaseless faults, or whose holder had few links, and 2 handoffs with a refused rival.
- Whether coordinators went through followers under overload. No metric shows it, so only cuts are known to have sent them that way.
- The Rust client except inside the shell, the gateway and the benchmark; TLS; upgrades; adding or removing nodes; `accept-risk`; damaged files; power loss and wrong clocks.

## The fifth check

**It found no lost commit, wrong read or zombie, and no lease lost while a majority ran. P4 is still broken now and then, by starved nodes and by a throttled leader.**
On 6eb14f4 one handoff of 8,800 was late, and one seed of `chaos` reported another. [On later commits](#the-last-commits) more were, by up to 4.13 s after the lease. The recorder and checker are new, and were again written without sight of the code.
They reproduced the fourth check's findings 1 to 4 before those were worked on.

### Method of the fifth check

- Shells, and Python through gateways, mix locks, `lock_if`, `skip_locked`, reads, scans, blind writes, deletes and counters on 370 shared rows.
  A tenth of the commits go through a detach and racing resumers. Some 30 clients hold a row for up to 2 s before they commit, to test the order of commits.
- On rows of their own, holders and gateways are paused, killed or cut off in either direction, holds lapse, and others are aborted or pass `max_hold`.
- Each node has its own network namespace and `/dev/shm`. One, two or all are killed or paused, and one or all are booted. One is cut off, comes back with an old or
  empty disk, loses 6% of its packets, or is throttled to 2 to 15 Mbit/s with a queue of 300 ms. Some faults aim at the meta leader.
- Four consumers of the feed and `backup --follow` run throughout. All but one are killed and paused, the follower often during an outage.
- `bench sale-night` runs behind them, at up to 3,000 a second on 6eb14f4. In *starved* runs it offers 6,000 or 10,000 a second to three nodes that share one or two
  cores with up to 16 busy loops. A busy reactor then runs for as little as 4% of the time.
- Each reactor's `schedstat` is read every 50 ms. Starvation excuses no late handoff. An injected loss of the majority does, until every group has a leader again, and so does a rival
  that is refused as overloaded, which happened three times on 07df348 and once on 5e5a786.

Runs last 40 to 200 s, at a load average of 30 to 130 on 32 cores. Most have their data on tmpfs. 37 doctored records each raised the alarm meant for them, on
07df348 and on 6eb14f4.

| Commit | Runs | Transactions | Faults of nodes | Late handoffs: throttled, starved | Commits out of order | No recovery in 90 s |
|---|---|---|---|---|---|---|
| 07df348 and ce44203, before the fixes | 11 | 325,266 | 156 | 15, 9 | 11 | 1 |
| Four from faedc56 to b3649de | 18 | 435,633 | 200 | 0, 6 | 0 | 0 |
| **6eb14f4** | 16 | 481,565 | 224 | 0, 1 | 0 | 0 |
| **5e5a786** | 12 | 453,562 | 174 | 4, 1 | 0 | 0 |
| **e4e8e42**, the release's code | 5 | 175,754 | 54 | 0, 0 | 0 | 0 |

### The promises, on 6eb14f4

The seeds were 5101 to 5105, 5111 to 5115, 5121 to 5124, 5131 and 5132. Four runs were starved, three had five nodes, and two a real disk.

| Promise | Count | Result |
|---|---|---|
| P1 | 318,841 acknowledged commits, read again after a boot of all nodes | Held |
| P2 | 200 commits without an answer, of which 55 committed; 13,375 refused; 8,781 outcomes asked for | Held |
| P3 | 411,113 transactions, 3,115,427 rows | Held |
| No lost update; locks and reservations exclude | 812,588 rows; 760,077 holds | Held |
| P4, not starved | 7,489 handoffs, 2,261 of them under a throttle | At most 0.74 s after the lease |
| P4, starved | 1,311 handoffs | **1 late,** 2.74 s after the lease |
| P4 for rows that nobody waits for | 226 first tries without waiting, 2 s after the lease | All free |
| P5 | 1,215 holds longer than their lease, 228 with links cut; every other live transaction | Held |
| P6 | 6,112 zombies; 1,711 commits after `abort` or `max_hold` | None committed |
| A hold survives its resumers, and commits once | 22,425 holds, 16,037 committed as detached; 20,187 repeats told `committed` | Held |
| Counters add up and are not oversold | 84,152 versions | Held |
| `lock_if` and `skip_locked` | 48,672 answers; 32,868 refusals | Held |
| A cycle fails a call; single calls never deadlock; waiters are served in order | 1,448; 68,839; 105 | Held |
| Commit order, through one process and 50 ms apart | 318,841 | Held, also where an outage of the oracle would have excused it |
| The feed is whole, in order and without a gap | 956,688 deliveries | Held |
| `restore`: whole, `--until`, `--before` | 48 restores; 1,648 times placed, and 272 refused | Held |
| Two of three serve; an old or empty disk proves nothing | 9; 5 | Held |
| Replicas recover by themselves | 224 faults | Within 4.5 s, or 13.6 s if starved |
| `chaos --secs 60`, seeds 510001 to 510008 | 151,459 transactions, 410 faults | **1 violation:** finding 3 |
| Scripts that replay earlier defects | 51, once each | **2 failed:** findings 4 and 5 |

### Findings of the fifth check

1. **Two of the fourth check's defects no longer show, and the throttled leader's is rarer.** Before the fixes a leader throttled to 4 Mbit/s kept its shards for 13.6 s, and handoffs came up to 11 s
   after the lease. Commits were out of order while the meta leader was paused or cut off. And after a boot of all nodes, starved shards held elections for 90 s.
   The misplaced `--until` and the two lost transactions were never reproduced, so this check says little about their fixes.
2. **Handoffs on starved nodes are late less often, but still can be.** On 81f098d five came up to 4.19 s after the lease, while two equally starved nodes took shards
   from each other. On b3649de and on 6eb14f4 one was late, each time with a link throttled too. In the last case a leader that found itself slow handed its shards to the throttled node,
   which gave them away again within a second. The primary's shard so changed leader twice, the first time 0.3 s before the hold lapsed.
3. **`chaos` found a row still locked 46 ms after P4's limit** (seed 510004, not settled). The verdict was logged on time, 2.16 s earlier. A node heard nothing for 2.8 s just
   as the lock was asked for. If the request went through that node, it arrived late and took a new lock, which the manual allows. The times fit that, but the history does not show the route.
   The first tries in the table were added to look for the other cause, a shard that asks too late about a row that nobody wants. They found none.
4. **A hot row was slower than its script demands,** on ce44203 and on 6eb14f4, at a load average near 90: 500 and 322 commits a second while a line stood, where 600 are asked.
   To tell load from a regression, 07df348 and 6eb14f4 were run side by side at a load average of 48. The first fell to 0, and the second made 753.
5. **The script for the connection limit broke before its verdict.** One of the shells with which it fills the nodes had exited before the script wrote to it. It passed on ce44203.
6. **A false alarm** (a development build). A paused gateway's holder committed, and its rival waited. The shell that had started the recorder had ended, so the kernel sent SIGHUP and SIGCONT
   to all its processes, which woke the gateway. Twelve other paused clients of two runs died in that instant. The recorder now has a session of its own.

### The last commits

5e5a786 changed elections after congestion. It had seeds 5201 to 5204, 5211 to 5214 and 5221 to 5224, of which the last four were starved. Every promise but P4 held, over
302,719 acknowledged commits, 2,708,604 rows read, 765 long holds, 4,277 zombies and 1,199 placed times. Eight seeds of `chaos` from 520001 had no violation in 240,329 transactions,
and all 51 scripts passed. Of 5,162 handoffs 3 were late, and of 922 first tries 2 found the row locked:

- **Four fell in one throttle, to 2 Mbit/s, on nodes that were not starved** (seed 5202). The node gave up its eight shards one by one, 1.1 to 3.6 s after the throttle began, and one of them
  then had no leader for 2.6 s. The latest handoff came 4.13 s after the lease. That was 1 of 53 throttles on 6eb14f4 and 5e5a786, too few to say whether the two differ.
- **One came 3.64 s after the lease on starved nodes,** one of which had been killed (seed 5221). It was not traced.

e4e8e42 changed only how often a large cluster retries the oracle, so **those late handoffs are open.** It had time for five runs, seeds 5301 to 5305. Two had 60 shards, one of them with faults of
the meta leader, and one was starved. They raised no alarm over 118,146 acknowledged commits, 1,016,271 rows read, 1,795 handoffs, 307 first tries, 253 long holds and 1,490 zombies.
The latest handoff came 0.95 s after the lease. Four seeds of `chaos` from 530001 had no violation in 130,787 transactions. Of the 51 scripts one failed: the hot row of finding 4 made 562
commits a second, at a load average of 25 to 46. On 5e5a786 it had made 730.

### Not judged in the fifth check

- On 6eb14f4, 1,295 handoffs, 724 long holds and 734 lost leases that met a lost majority, or a fault of a node that a holder with few links needed. So nothing here shows that leases outlive a short restart of all nodes.
- Whether a refusal by `take`, or a row that `skip_locked` passed over, was justified on the shared rows.
- A throttled link that the majority needs, and links that delay or reorder packets without a queue.
- The Rust client except inside the shell, the gateway and the benchmark; TLS; upgrades; power loss and wrong clocks. Only `chaos` and the scripts covered damaged files, changing nodes and `accept-risk`.
