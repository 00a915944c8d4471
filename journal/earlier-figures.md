# Figures of the builds up to 46b102b

This was the manual's page before nodes had [reactors](reactors.md) and locks were [votes](votes.md). [The manual](../docs/performance.md) has the current figures.
Some scripts have changed since: `scripts/full-shard` no longer provokes a merge.

Every run has three replicas unless it says otherwise, real fsync and garbage collection, and ends with an audit of every
answer. [benchmarks.md](../docs/benchmarks.md) defines the workloads. Commands are `leasehold bench …`, and ranges are over runs.

"One machine" is a 32-core AMD EPYC virtual machine with one ext4 disk, where 3 nodes with 12 shards and the driver talk
over loopback. Two such machines differed by 30% on the same build, so compare only figures from one table.

Each section names its builds, or its journal file does. Every build before 147d8e0 had rare bugs that broke a promise, which
[the bug reports](bugs) describe. Only one series below is of code that has all those fixes.

## Against PostgreSQL

PostgreSQL 18 has two standbys with quorum commit and fsync. Servers and driver share 14 cores of one machine. Three alternating runs
of 10 s (`hot-row`: 5 s) of 7d129a6, with ratios of medians. The last two columns are from a second series, of 17c0f11, on a machine whose
processors often waited for their host. The baseline, 54c571b, is the first commit that ran the sale night.
[journal/race.md](race.md) has every run.

| Workload | Leasehold | PostgreSQL | Ratio | Second series | To the baseline |
|---|---|---|---|---|---|
| `checkout --clients 256 --coordinators 4`: commits/s | 33,400–36,900 | 12,600–15,200 | **2.5** | 2.3 | 1.16 |
| p99; server CPU for each | 12.3–13.9 ms; 235–255 µs | 17.3–21.3 ms; 612–696 µs | | | |
| `payment --clients 64 --coordinators 2`: commits/s | 16,800–17,300 | 12,900–16,300 | **1.1** | 1.2 | 1.08 |
| p99 | 20–23 ms | 13–19 ms | | | |
| `hot-row --clients 256 --coordinators 4`: commits/s | 1,580–1,760 | 650–830, with an advisory lock | **2.0** | 2.5 | 1.32 |
| p99 | 158–179 ms | 347–444 ms | | | |
| `on-sale`: last answer, of which 100 ms is the hold | 132–143 ms | 785–790 ms | **0.18** | 0.17 | 0.92 |

In the second series the checkout's single rounds gave 1.9 to 2.8. `payment` is bound by its hottest row, which is in 2.7% of the transactions
and is held for two durable rounds, where PostgreSQL needs one.

With all the fixes (e7c4b6f, three runs on another machine, without PostgreSQL), `checkout` did 34,300–36,200 a second at a p99 of 12–13 ms, and
`payment` 16,100–17,300. Both medians are within the range of 17c0f11, which alternated with it.

With 400 coordinators of one client each on 32 cores, so that nothing shares a packet, `checkout` did 19,600–31,800 a second with a p99 of
21–38 ms in the second series. That is 2.1 times the baseline.

## The sale night

`sale-night --rate R` on all 32 cores of one machine, with its hot sale and its cuts. Three runs of 60 s in each row, and one machine for each
build. Nothing was refused.

| Rate | Build | Checkout p50, ms | p99 | Payment p99 | Server CPU for each, µs | Runs within 50 ms |
|---|---|---|---|---|---|---|
| 10,000/s | 4a5b396 | 6.6, 5.3, 4.7 | 13, 11, 10 | 14, 12, 11 | 560–630 | 3 |
| 20,000/s | 4a5b396 | 8.4, 7.8, 7.6 | 25, 18, 15 | 28, 21, 17 | 420–430 | 3 |
| 20,000/s | 7d129a6 | 7.3, 7.0, 8.1 | 15, 13, 16 | 17, 14, 19 | 410–430 | 3 |
| 30,000/s | 4a5b396 | 9.2, 8.9, 10.0 | 66, 34, 57 | 87, 29, 76 | 360–370 | 1 |
| 30,000/s | 7d129a6 | 10.2, 8.9, 9.1 | 51, 18, 18 | 60, 21, 20 | 360–370 | 2 |
| 40,000/s | 4a5b396 | 26.7, 12.6, 14.0 | 108, 188, 104 | 127, 223, 129 | 310–320 | 0 |

![Checkout latency against load](latency.svg)

So every run holds 20,000 a second, and half hold 30,000. The misses are spells of 10–20 s, most often just after loading. All three nodes share one
disk, to which they write 210–400 MB/s at 30,000. At 10,000 a second for 20 s, the p99 was a quarter of the baseline's (the second series above).
The hot sale sells 64–74 seats a second beside these loads, and about 70 alone. From a cut to the next grant took at most 5.1 s.

An open transaction takes 865–875 bytes on each replica (three runs of 7436524: `heartbeats --secs 1 --warm-up 1 --clients 16 --accounts 10000 --shards 12`).

## The handoff

One machine, a 5 s lease, and real cuts between processes. Three runs of cc82297. The row marked \* is two runs of 7436524, on 14 cores that
other work shared and with the data in memory.

| Case | Command | Result |
|---|---|---|
| Holder killed, paused or cut off | `handoff --case cut-holder` | Free in 6.0 s at worst, which is when only replies are dropped |
| The same while leaders are killed, paused or cut off | `handoff --case dead-holder` | 5.5 s at worst, of 192 cases each |
| Live holder through 8 leader kills, a meta outage, overload and a cut to one follower | `handoff --case live-holder` | 50 of 50 commit after 64 s |
| 2,000 dead waiters; 4,000 locks that nobody asks for | `handoff --case dead-waiters,unasked` | Gone in 5.0 s |
| Paused at each step, with any clock | `zombie --clients 64 --accounts 100000` | No commit in 144 cases |
| Reader behind a dead prewrite | `handoff --case reader` | 21–23 ms |
| 3,000 waiters on a seat that is sold | `handoff --case seat` | All told in 19–25 ms. A released seat goes to the first |
| One row, 20 to 3,000 waiters | `handoff --case hot-row` | 760–1,460 commits/s with 20; the slowest queue at 0.92, **0.87** and 0.98 of that. The longest wait among 3,000 is at most 1.1 times the median |
| Deadlock across shards | `handoff --case deadlock` | One request fails in 313–331 ms |
| 20,000 locks with 5,000 waiters, as 1 transaction and as 5,000, on 60 shards | `storm --secs 7 --clients 512` | Free in 5.07–5.09 s, one verdict each; bystanders' p99 at 1.1–1.5 times the usual |
| Messages to the primaries, with 50, 500 and 5,000 waiters\* | `storm --waiters 50,500,5000 --clients 0 --secs 1 --accounts 1000` | 1,652, 1,652 and about 1,590 for 1 transaction. For 5,000: 110,000, 88,000–111,000 and 113,000–114,000 |
| 150,000 open transactions of 400 coordinators, on 60 shards | Below, on an earlier build | No lease lost; 23,100–24,000 messages/s, 9–10 entries/s a shard, 0.22–0.23 cores |

Beside those open transactions, payments that saturate the nodes keep their rate, as closely as these runs can tell.
`scripts/heartbeats 0-25 26-31 --clients 512 --warm-up 15 --rounds 8 --secs 5` keeps the 400 coordinators on cores of their own.
The ratios are with the transactions over without, as means of the rounds with their standard errors.

| Build | Payments' rate | Single rounds | Their p99 |
|---|---|---|---|
| b13f8ea | 1.00 ± 0.02 | 0.93–1.08 | 1.02 ± 0.03 |
| b13f8ea | 1.01 ± 0.03 | 0.94–1.19 | 0.99 ± 0.07 |

With the nodes and all 400 coordinators on 2 cores, stopping every node for 2 or 3 s cost no lease. A stop of 3.5 s cost 321 of
150,000 in one run of three (`taskset -c 0,1 leasehold bench heartbeats --secs 1 --warm-up 1 --clients 4 --accounts 1000 --stop-nodes MS`,
with the data in memory).

At the hot sale the time from a release to the next grant is 2.5–2.6 s at p99 (`sale-night --rate 0 --secs 120 --no-cuts`, three runs
of a2a46b0 on shared cores). A released seat is kept for the first in line even while she waits for its neighbour. Letting later buyers pass her would
sell about a tenth more hot seats a second, but is not first come, first served: see [journal/waiting-lines.md](waiting-lines.md).

## Separate machines

Virtual machines of 4 AMD EPYC cores and 16 GiB. Each storage machine runs three nodes of one replica each, so there are as
many machines as shards, and three more for the meta group. Nodes run under `chrt --reset-on-fork --fifo 1`. Each figure is one
run. Machines differ by up to a factor of two, and change within minutes.

### Sixty shards

These figures are of earlier builds: 7436524 at 6 and 20 shards, and f4a8f27 at 60, where all but the five-minute runs also have 66f7e70.

`sale-night --rate 150000 --coordinators 400 --secs 300 --cold-gb 20 --endpoints … --workers …`, on 60 storage machines
(240 cores), with 30 million accounts and 35 GB in all. The 8 GiB disks have room for no more beside a run's history.

| Machines for coordinators | Commits | Refused | Checkout p50 | p99 | Cut to next grant | Leases lost, violations |
|---|---|---|---|---|---|---|
| 42 | 141,000/s | 0 | 42 ms | 116 ms | 5.03 s at worst | 0 |
| 25 | 141,000/s | 0 | 63 ms | 257 ms | 5.36 s at worst | 0 |

The other 6% of arrivals are declined payments. So the fleet carries 150,000 a second, but **not** within 50 ms. The bottleneck
is the network, a tunnel that runs on each machine's own processor, with a round trip of 2 ms when idle. A checkout is six round
trips to three shards, and its p99 follows the queues in the slowest machines' tunnels.

Checkout p50 / p99 in ms at three sizes, of which the first two are scaled down. Runs are of 60 s with cuts, or of 20 s without
where marked \*.

| Arrivals for each shard | 6 shards, 40 coordinators on 4 machines | 20 shards, 133 on 12 | 60 shards, 400 on 42 |
|---|---|---|---|
| 1,000/s | | | 24 / 49 |
| 2,000/s | 18 / 30 | 24 / 44 | |
| 2,500/s | 20 / 35 | 29 / 55 | The run above |
| 3,333/s | | | 84 / 419\*, 0.3% refused |
| 3,500/s | 25 / 47 | 42 / 93\* | |
| 4,000/s | 29 / 70 | | |
| 6,000/s | 42 / 311\* | | |
| Capacity within 50 ms | 21,000/s | 40,000/s | 60,000/s |
| Commits at the highest rate tried | 33,800/s | 65,800/s | 187,500/s |

At 2,500 a second for each shard, commits grow in a straight line from 6 to 60 shards. Capacity within 50 ms grows at only 29% of
that: the more shards, the fewer messages share a packet, and the likelier a slow machine is among them.

200 s at 150,000 a second, with a coordinator cut every 10 s and the faults in the plot: no lease was lost, the audit of 94
million rows found no violation, and 1.8% were refused. Locks came free in 5.01 s at worst while leaders were stable, 5.12 s in the
storm, and 5.98 s with a third of the storage isolated. After that third came back, refusals went on for 38 s.

![Commits, refusals and latency through the faults](fleet.svg)

### Twenty shards

Scaled down to 20 storage machines and 133 coordinators on 12, with 10 million accounts. Two builds took turns on the same machines, whose
latencies were over twice those of the table above. No run lost a lease or failed its audit.

| `sale-night` | 81059a0 | f074357 |
|---|---|---|
| 60 s at 40,000 a second, just after loading: checkout p50 / p99 | 57 / 102 ms | 55 / 124 ms |
| 60 s at 50,000 a second | 67 / 122 ms | 67 / 122 ms |
| Refused in those runs | 0 | 0 |
| 200 s at 50,000 a second, with the same six faults: refused | 0.08% | 0.45% |
| Refused while 6 machines were isolated for 15 s, and after | 0 | 0.45%, ending 8 s after they came back |
| Cut to next grant, at worst | 5.85 s | 5.56 s |

Two more runs of f074357 had only that isolation, and cut coordinators just as it ended. One refused nothing, and the other refused until
9 s after the end. In these, 4 of 16 waiters heard of their grants **late**, after 12.4–13.5 s, because answers waited for TCP's next
retransmission. Nodes now give up such a connection after 2 s. In [the same test on six machines](fleet.md#the-silent-cut), 13 of 24
handoffs were late before that change, and none of 48 after it: the slowest took 5.02 s (cb12995).

[A saturated network](#overload) has been measured only on one machine.

### Power loss

Six shards on six machines of 2 cores, under a sale night of 2,500 a second and [recording clients](../docs/history.md#on-your-own-machines), on
cb12995. Power was cut 18 times, on one, two or all replicas of a shard, and unsynced writes were dropped. There were also slow
disks, 5% packet loss, and wall clocks a day off. No acknowledged write was lost, and `leasehold check` found no violation.

After a cut of all machines, commits resumed within about a second of the nodes' start. On disks limited to 400 operations and 15 MiB a
second, with cold caches and under load, nodes took **19–30 s** to start, since each reads its whole log. The first minute then averaged 540 and 855
commits a second, and the usual 2,300 followed (two runs of 3a0ca04). One of 46 handoffs spanned that outage, and took over 20 s.

## A full shard

`scripts/full-shard --dir D --cgroup G` gives one replica 33 GB of accounts, and runs a sale night of 2,500 a second that reads them at
random. `G` is a memory cgroup that holds the node and its page cache to 4 GiB. The script provokes a merge that rewrites all 33 GB, which
takes 17 minutes. It then kills the node three times under load. One run each of 349505f, on 8 cores of an EPYC machine whose other 24 were busy:

| Store and flags | Machine's median load | Checkout p50, p99 | Seconds with a p99 over 50 ms; the worst | Node's cores | Most resident memory | Restart to first read |
|---|---|---|---|---|---|---|
| Leasehold's | 16 | 2.5, 20 ms | 10 of 1,500; 68 ms | 1.7 | 1.1 GiB | 0.7–1.1 s |
| Leasehold's, `--no-merge --kills 0 --secs 1200` | 27 | 4.5, 28 ms | 18 of 1,200; 109 ms | 1.8 | 1.4 GiB | |
| RocksDB 11.8, `--no-merge` | 15 | 3.0, 8.5 ms | 7 of 1,500; 110 ms | 2.0 | 0.9 GiB | 1.2–1.5 s |

No run had a violation, and none had a refusal or a lost lease before the kills. A kill of a shard's only replica expires its open leases.

RocksDB had the better p99, and these runs cannot tell how much of that is the machine's other work. Its adapter is an untuned patch
(`git show 2081322:journal/rocksdb.patch`), and it rewrote only 0.2 GB of the loaded tables. The disk is virtual, and its host may cache reads.

## Losing a node

One machine, whose three nodes share the disk. The p99 is the checkout's. No run had a refusal, a lost lease or a violation.

`scripts/catch-up --dir D -- --no-cuts --hot-buyers 0 FLAGS` kills a node, wipes it, and starts it again after 5 s. The second and third
rows add `--shards 1 --node-flags '--memory-mib 128 --cores 8'`, and are three runs each of 9624ee1. The page cache was not limited.

| Case and flags | Copied | Usual p99 | p99 of the whole copy | Worst second | Most resident memory: receiver, senders |
|---|---|---|---|---|---|
| 12 shards, three runs each of dc63dbc and 655c3f7: `--rate 5000 --cold-gb 0.5 --secs 34` | 1.2 GiB in 13–15 s | 5.5–6.7 ms | 9.0, 9.0, 9.4, 13.3, 13.9, 50\* ms | 14–23, 64\* ms | 193 MiB, 486 MiB |
| One shard of 50 times the memory: `--rate 2500 --cold-gb 5.5 --secs 175` | 6.3 GiB in 139 s, throttled to 48 MiB/s | 5.3–6.4 ms | 5.5–7.0 ms | 11–12 ms | 96 MiB, 296 MiB |
| The same with `--copy-rate-mib 128`, `--kill-sender-after 8`, `--kill-receiver-after 18` and `--secs 100` | 6.2–6.5 GiB in 70 s | 5.3–6.7 ms | 114–168 ms | 422–485 ms | 95 MiB, 261 MiB |

The large shard's p99 stays at 0.9–1.3 times the usual. With 12 shards, three runs had 1.3–1.6 times and three **passed twice** the usual.
In the one marked \*, the machine's processors waited for their host for 65 s. The cause in the other two is not known. In the last row the
sender's death leaves one whole replica, so the shard stalls until the sender is back. Each kill starts the copy again.

With a node killed at 80% of capacity (`sale-night --rate 16000 --secs 22 --kill-node-at 8`, three runs of b13f8ea), its groups had
new leaders in 13–29 ms. The p99, usually 12–27 ms, was 30–44 ms in the first second, 20–31 ms in the second, and 14–21 ms in the third.
The node's return on its own disk, 5 s later, raised single seconds to 34–65 ms. A machine that loses power closes no connection, so its
shards wait 0.3 s for an election.

## Overload

`scripts/overload 0-2 3-15 RATE` confines three nodes to three cores of one machine, and raises a sale night from 5,000 to RATE arrivals
a second for 10 s. Their peak is 20,100–22,000 commits a second (six runs of dc63dbc, at 26,000 and 34,000 arrivals). The table is of nine
runs at about four times that: three of dc63dbc at 80,000, and three each of dc63dbc and 655c3f7 at 100,000.

| Measure | Result |
|---|---|
| Commits a second, after the burst's first 2 s | 19,900–24,100, or 91–110% of the best peak. Single seconds fall to 12,000 |
| p99 of a refusal | 120–730 ms in the first 2 s. Then 56 ms in the median second, and 379 ms in the worst |
| Leases lost, violations | 0 |
| Most resident memory of a node, with `--memory-mib 1024` | 448–486 MiB |
| Refusals end | Within 3 s of the burst's end |
| p99 of the checkouts that begin 5 s after the burst, usually 8–16 ms | 11–21 ms. One run later had three seconds of 80–85 ms |
| p99 of those that end then | 70–148 ms |

Counted when they end, checkouts show the burst for 12–15 s, since those that locked during it hold that long. So by that count the p99 is
**not** back within 5 s.

A cluster that is only busy refused nothing: `sale-night --rate 20000`, `checkout --clients 1024`, `hot-row --clients 3000`, and
`sale-night --rate 12000 --kill-node-at 5` (one run each, of 95cab77 or 4a5c604).

`scripts/saturate` limits the links of the nodes or of the clients, and raises a sale night from 1,000 arrivals a second for 20 s. These
runs are of 4a5c604, on cores that other work shared and with the data in memory. No lease was lost, no leader was deposed, and no call timed out.

| Links, their Mbit/s and queue in ms, arrivals | Commits a second | p99 of the checkouts that began just before the refusals | Refusals end after the burst |
|---|---|---|---|
| `nodes 40 200 13000`, three runs | 3,390–3,420 | 2.0–2.6 s | 3 s |
| `clients 20 200 8000`, three runs | 1,760–1,780 | 2.2–2.3 s | 4 s |
| `clients 20 200 20000`, one run | 1,920 | 8.0 s | 5 s |
| `nodes 60 200 16000 --coordinators 400`, one run | 1,700, less than half of what these links carry | 1.5 s | 1 s |

## Other operations

One machine, medians of three runs of `cargo run --release --example sizes`.

| Operation | Time | At ten times the size |
|---|---|---|
| Load 100,000 rows | 245 ms | 2,308 ms |
| Read one row | 227 µs | 219 µs |
| Scan 100,000 rows | 55 ms | 500 ms |
| Lock 10,000 keys, and commit them | 9 ms, 20 ms | 140 ms, 195 ms |
| Commit 6 MiB | 26 ms | 199 ms |

Mutual TLS costs the closed-loop checkout 2–10% of its rate (two pairs of runs with 768 clients).

`leasehold backup` saved 6.6 GB from one shard in 51 s, beside `sale-night --rate 2500` and with a history window of 20 s.
`restore` checked the file in 3 s and loaded it into 12 shards in 73 s. Neither took more than 69 MiB (one run). Beside a backup
of 1.1 GB from 12 shards, which took 2.5 s, the payments' p99 went from 5–12 ms to 10–20 ms (one run).

## Through the gateway

One machine, `leasehold up`, six runs of 2–5 s of `cargo run --release -p leasehold-gateway --example overhead -- --threads 4
--clients 128` and of `python python/overhead.py threads|asyncio N 2`.

| Client | Checkouts a second | Median lock, commit |
|---|---|---|
| Rust, 512 clients | 50,100–59,300 | |
| Rust through the gateway, 512 clients | 44,200–48,800 | About 1 ms more a call |
| Rust, 1 client | 438–489 | 0.7–0.8 ms, 1.3–1.4 ms |
| Rust through the gateway, 1 client | 359–409 | 0.2–0.4 ms more, 0–0.3 ms more |
| Python, 1 client | 206–268 | 1.7–2.1 ms, 2.0–2.5 ms |
| Python, 16 threads | 710–782 | |
| Python, 64 asyncio tasks | 1,260–1,457 | |
