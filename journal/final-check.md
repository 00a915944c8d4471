# The final check

Every earlier test was written with sight of the code. This one was written from the design and the manual
alone, with a recorder and a checker in Python that share nothing with `leasehold check`. They are not in
this repository.

**On 95aa859 it found no violation.** On earlier commits it found one wrong answer in the shell, which is
fixed, and one sentence of the manual that promised too much. [A second check](#the-second-check-on-8383166) and
[a third](#the-third-check) follow below.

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

## The third check

**So far it has found no wrong answer, and three ways in which a silent cut delayed calls.** It has a new recorder and
checker, again written without sight of the code. The run on the last commit is still to come.

### What the method gained

- Nodes and clients run in network namespaces, behind a router that drops packets without a word, in one direction or both,
  for 3 to 20 s. A node is cut from one peer, from both, from the clients or from everybody. It may restart unseen, be in the
  middle of a copy, or be needed for the majority 3 s after it is back.
- Holders, waiters and idle clients have their own links cut: the Rust client, the shell, a gateway, and Python behind one.
- 32 clients call only around a cut. A call that waits for no lock may take 2 s while a majority serves, as the manual says.
- A history of 8 to 20 s, `--memory-mib 64` and `--checkpoint-kib 512`, with values of up to 20 kB, so that each store
  writes hundreds of tables. Snapshots are read for up to a minute.
- Overload from 80,000 arrivals a second at three nodes on one core, and from links of 8 or 20 Mbit/s.
- A cluster of 81059a0 is killed under load and upgraded. One node is killed six more times as it starts and rewrites its stores.

Nine runs on a512e64, c901405 and 655c3f7 had 758,299 transactions and 89 faults, with no alarm for P1 to P4 or P6.
Fourteen doctored records each raised the alarm meant for them.

### Findings

1. **Answers waited for TCP's backoff** (dc63dbc). This was known of idle clients, but it hit busy ones too. After a node's
   packets had been dropped for 14 s, calls took 8 to 10 s or failed. Seven handoffs were late, by up to 5.7 s after the
   lease. a512e64 fixed it.
2. **An idle client's first timestamp took up to 6.2 s** while one node was cut off (a512e64). It delayed `snapshot()` and reads
   of several shards, never a lock. 655c3f7 fixed it for a node that nobody reaches, but not for one that is cut only from its peers.
3. **The link between Python and its gateway had the same backoff** (a512e64). A cut of 7.5 s cost a lease of 13 s, and a new
   transaction after a cut of 15 s failed as `unavailable`.
