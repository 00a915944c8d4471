# Figures of earlier builds

[The manual](../docs/performance.md) has the current figures.

## Builds of 0.3.0 and 0.4.0

This was the manual's page in 0.4.1.

Figures that name no build are of development builds of 0.3.0, before fixes that [cost speed](checkout-cost.md). The others are of development builds of 0.4.0.
Clusters have three replicas and real fsync. Commands are `leasehold bench …` unless they name a script, and [benchmarks.md](../docs/benchmarks.md) defines the workloads.
Pairs of times are the checkout's p50 / p99 in ms. All machines are virtual, and their hosts have other tenants.

### The peak on 388 machines

76d92c6, a profile-guided development build of 0.4.0, with TLS and `--memory-mib 8192`. 60 shards and the meta group have 183 machines of 4 cores in three zones, and 400 coordinators have 200 of 3.
The network is a tunnel on the same cores. The hosts were busy: the median storage machine lost 18% of the time that it wanted, and the worst 82%. The [journal](fleet-6.md) has the details.

`sale-night --coordinators 400 --holds 1000000` ran beside a consumer in four parts, while shards split, nodes restarted and a zone was cut off for two minutes:

| | 300,000 a second for 600 s | Then 150,000 for 250 s |
|---|---|---|
| Refused | **4.1%** | **1.0%** |
| Before the zone was cut off | 2.1% | 0.01% |
| Checkout's p50 | 136 | 102 |
| Audit; live leases lost | Passed; none | Passed; none |
| Slowest handoff | 5.38 s | 5.02 s |
| The consumer's lag | **Grew to 460 s** | Under 2 s, and 14 s with the zone away |

![The checkout's p50, commits and refusals in each second at 300,000 transactions a second](faults-of-0.4.svg)

The limit is one thread on each of the slowest few leaders. At 5,000 transactions a second a shard's thread is about 70% busy, so it has little to spare for a slow or shared processor.
Four shards at that load lost a zone for a minute with none refused, at 44 / 337. On quiet hosts, 0.3.0 [held 150,000 a second](fleet-3.md) without faults or TLS, at 34 / 68.

### 2 TB on 500 machines

140 shards on 420 machines of 2 cores, the meta group on three of 4, and 400 coordinators on 76 of 4, on 0.4.0. A tenth of the machines lost 30% or more of their time to their hosts.
The [journal](fleet-5.md) has the details.

| | Result |
|---|---|
| Serving after `init`; after all nodes are killed and start as after a reboot | 1.8 s; 3.5 s |
| Loading 2 TB, with `--cold-gb 1825` | 396 s |
| `sale-night --rate 150000`, for 65 s, with a storm, a wiped node and a killed meta leader | 59 / **667**. **1,972 of 9.8 million were refused.** No live lease was lost |
| Rebuilding that node's 16 GB, with `--copy-rate-mib 128` | 138 s |

Give the meta group of a large cluster several cores: its leader's machine used 1.8. With one core each and a build of 0.3.0, [1,000 machines never served](fleet-3.md#machines-of-one-core), and on 613 a live lease was lost
for a reason that is not known. No later build has run at those sizes.

### One machine

Three nodes with 12 shards and the driver share a 32-core AMD EPYC machine and its one disk. Runs last 60 s. *Host* is the processor time
lost to the host. CPU is for each transaction. The [journal](nights-of-0.4.md#the-last-builds) has every run.

| `sale-night` | p50 / p99 | Refused | Host, s | Nodes' CPU, µs | Clients' |
|---|---|---|---|---|---|
| `--rate 30000`, 2cb246a | 13 / 32, 18 / **62**, 9.3 / 26 | None | 35, 179, 32 | 351–421 | 172–208 |
| The earlier 4bb7b0a, in turn with that | 9.5 / 24, 37 / **176**, 8.7 / 28 | None | 24, 479, 21 | 294–434 | 199–215 |
| `--rate 60000`, 99aaa9d | 14 / **71**, 13 / **51**, 12 / 19 | None | 18, 11, 3 | | 119–133 |

On a quieter machine 4bb7b0a's p99 at 30,000 was 12–16. The tail comes from spells of a slow disk or a busy host, so no [capacity](../docs/benchmarks.md#sale-night), which needs a p99 of 50 ms, is shown in every run.
At 75,000 one night had 36 / 139, and two **refused 25% and 35%**, before [a fix](piled-leaders.md) whose gain there is unproven.

Growing to 24 shards on six nodes at 30,000 a second, as `scripts/grow` does, refused nobody. On that one disk it took the p99 from 48 to **197**, and from 24 to **882**.

#### Failovers

`scripts/failover --tls` on 0.4.0: one shard in memory, at 5,000 a second from 400 coordinators, with a core for each node. Three runs each refused nothing.

| Fault | Slowest checkout, ms |
|---|---|
| None | 34–38 |
| Nodes restart in turn | 99–112; an earlier run, 318 |
| A zone loses power, or is isolated for 15 s | 609–682; an earlier run, 847 |

#### Beside PostgreSQL

3e98de2 against PostgreSQL 18 with quorum commit on three members, [set up like this](race.md#method). Servers and driver share 14 cores of such a machine. Medians of three runs in turn, of 4 s.

| Workload | Commits/s: Leasehold, PostgreSQL | Ratio | p99, ms: Leasehold, PostgreSQL |
|---|---|---|---|
| `checkout`, with 640 and 128 clients | 53,711, 14,017 | 3.8 | 19, 16 |
| `payment`, with 60 and 48 | 13,925, 14,592 | 0.95 | 17, 12 |
| `payment --lock-receipt` with 76, against the same | 20,693, 14,592 | 1.4 | 14, 12 |

Leasehold's p99 is always worse. Payments are bound by their hottest row, which a plain payment holds for two durable rounds, and one that locks its receipt for one. The [journal](payments.md) has every run.

#### Adjacent seats

On 0.4.0, 200 buyers in one Rust process each offer all 997 blocks of four among 1,000 seats to `lock_first`. All have theirs after 52–83 ms, in five runs of `examples/adjacent_seats` against
`leasehold up` on a busy machine.

#### Through a gateway

On 0.4.0, one process runs the checkout in a closed loop. It shares 7 cores of a busy machine with the gateway and three nodes, whose data is in memory. Ranges are of three runs of 5 s, and the [journal](multiplex.md) has profiles.

| Program | Checkouts/s | Its CPU for each, µs | The gateway's |
|---|---|---|---|
| `typescript/examples/rate.ts 128` | 3,909–4,803 | 184–222 | 80–93 |
| `python/overhead.py asyncio 128` | 3,092–3,563 | 301–322 | 112–125 |
| `python/overhead.py threads 64` | 1,301–1,678 | 690–910 | 143–181 |

With TLS, 16 busy cores and a later build, one Go process makes 16,252–21,064 checkouts a second (`go/examples/rate -buyers 1024`), and one Java 25 process 18,940–26,104 (`shop.Rate 1024 5 0`).
With 15,000 buyers who each hold for 1.2 s, they make 8,417–10,298, at a p99 of 0.4–1.4 s. The [journal](go-and-java.md) has every run.

#### Beside other work

Short runs at 30,000 a second, like those of `scripts/beside`. None was refused.

| Beside | p99 without and with it, ms |
|---|---|
| A consumer of the whole feed | 12–24, 32. The feed's delay had a p99 of 96 |
| `--counter add` | 12–24, 44 |
| A consumer that [catches up](feed-speed.md#beside-the-checkout), on 0.4.0 | 14–15, 17–23. If it writes to the nodes' disk, 30–60 |
| Backups to a file on the nodes' disk, on 0.4.0 | 14–16, **123–130** |

#### Backups

`scripts/backup-rate`, once each on 0.4.0. Three nodes with 12 shards, MinIO and the command share 14 cores of a busy machine. The bucket, and the larger cluster, are in memory.

| | 0.4 GB | 3.7 GB |
|---|---|---|
| MB/s for each node, at the default rate | 109 | 127 |
| The same without a limit | 214 | 367 |

A node takes about 6 s of processor time for each GB. A continuous backup read a backlog of 560,000 checkouts in 1.9 s, with 457 MiB.

`SECS=10 TO=/dev/shm scripts/beside plain,shared --rate 30000 --accounts 2000000` ran six times on 32 idle cores. The checkout's p99 was 13–21 ms alone, and 14–24 while the nodes wrote one backup after another.
The worst pair grew by 19%.

#### The change feed

One consumer catches up on a sale night with 500,000 accounts, on 0.4.0. A commit has 1.1 KB, or 3.5 KB as JSON. Three nodes with 12 shards and the consumer share 14 cores of a busy machine.
Rust is `examples/feed_rate`, and a proxy makes the round trip of 30 ms. The [journal](feed-speed.md) has the details.

| Consumer | Thousands of commits a second, for 500,000 | For 50,000 | Nodes' µs a commit, for 500,000 |
|---|---|---|---|
| Rust | 253, 263 | 127 | 21 |
| Just after the nodes start | 212, **82**, 218 | | 24 |
| With a cold page cache too | **70** | | 34 |
| Rust, at 30 ms | 200, 199 | 97 | 23 |
| `watch --json` into a pipe | 134, 139; at 30 ms 140 | 130 | 21–22 |
| The gateway, to a reader that decodes nothing | 129 | 110 | 36, with the gateway's |

No consumer took more than 240 MB. One that is current was not measured at such rates.

#### Overload, and a full shard

| Run | Result |
|---|---|
| `scripts/overload 0-2 3-15 80000 22` | 17,300–21,800 commits a second during the burst, and no lease lost (three runs). Refusals took up to 3.3 s at p99 during it, and 7.8 s in one run. [Saturated links](refused-as-it-comes.md#a-true-overload) between nodes do far worse |
| `scripts/full-shard`: one replica of 33 GB at 2,500/s, with its files dropped from the page cache every second | 2.8 / 5.7, against 2.2 / 3.5 for a small shard. The node took 3,680 of its 4,096 MiB |
| `heartbeats`, on 4b3ac1c: 150,000 open transactions | Bystanders keep 95% of their rate, with 1.26 times their p99 |

### The handoff

The lease is 5 s.

| Run | Locks are free after at most |
|---|---|
| `handoff --case cut-holder`, on one machine, 4b3ac1c | 5.02 s |
| `handoff --case dead-holder`, likewise, while leaders are killed, paused or cut off | 5.83 s |
| `storm`, likewise: 20,000 locks with 5,000 waiters | 5.05 s. Bystanders' p99 is 1.10 times the usual |

In [recorded runs under faults](final-check.md#the-fifth-check), 1,795 handoffs came at most 0.95 s after the lease. Longer runs of the two builds before had six that were
[later than promised](../docs/known-issues.md): up to 4.13 s after the lease behind a congested leader, and 3.64 s on starved nodes.

### Restores

`scripts/restores` on 0.4.0, into three nodes with six shards on one machine, with rows of 340 to 400 bytes and no rate limit. Each result was compared with its source.
The first column has three runs on 32 idle cores and one disk. The second has single runs on 7 cores of a busy machine, with the data in memory.

| Seconds for | 0.21 GB | 1.09 GB |
|---|---|---|
| `restore` from `file://` | 1.0–1.2 | 4.1, or 3.0 with twice the nodes and cores |
| `import` | 1.2–1.3 | 5.7 |
| `restore --prefix`, every row missing | 1.2–1.5 | 6.5 |
| `restore --prefix`, no row changed | 0.8–1.6 | 7.4 |
| `delete --prefix` | 0.7–0.8 | 6.5 |

On the idle machine a restore of 2.28 GB took 12.4–15.2 s, and each node used 1.2 GiB. Every byte is written six times, here to the same disk.
The nodes together take 19 to 31 CPU seconds for each GB, and took 44 and 59 in the first runs on a fresh machine.

On the 7 cores, about 87,000 checkouts of a continuous backup replayed in 0.4 s, and 720,000 in 2.6 s.

Beside a load at the default rate, a sale night's p99 there rose by 10% to 66% in four pairs of short runs: from 22–27 ms to 26–40.

### Not measured

Nights near capacity for over ten minutes, a shard of 33 GB with three replicas, a `restore` or a backup across machines, and a counter's peak rate.

## Builds up to 46b102b

This was the manual's page before nodes had [reactors](reactors.md) and locks were [votes](votes.md).
Some scripts have changed since: `scripts/full-shard` no longer provokes a merge.

Every run has three replicas unless it says otherwise, real fsync and garbage collection, and ends with an audit of every
answer. [benchmarks.md](../docs/benchmarks.md) defines the workloads. Commands are `leasehold bench …`, and ranges are over runs.

"One machine" is a 32-core AMD EPYC virtual machine with one ext4 disk, where 3 nodes with 12 shards and the driver talk
over loopback. Two such machines differed by 30% on the same build, so compare only figures from one table.

Each section names its builds, or its journal file does. Every build before 147d8e0 had rare bugs that broke a promise, which
[the bug reports](bugs) describe. Only one series below is of code that has all those fixes.

### Against PostgreSQL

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

### The sale night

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

### The handoff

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

### Separate machines

Virtual machines of 4 AMD EPYC cores and 16 GiB. Each storage machine runs three nodes of one replica each, so there are as
many machines as shards, and three more for the meta group. Nodes run under `chrt --reset-on-fork --fifo 1`. Each figure is one
run. Machines differ by up to a factor of two, and change within minutes.

#### Sixty shards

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

#### Twenty shards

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

#### Power loss

Six shards on six machines of 2 cores, under a sale night of 2,500 a second and [recording clients](../docs/history.md#on-your-own-machines), on
cb12995. Power was cut 18 times, on one, two or all replicas of a shard, and unsynced writes were dropped. There were also slow
disks, 5% packet loss, and wall clocks a day off. No acknowledged write was lost, and `leasehold check` found no violation.

After a cut of all machines, commits resumed within about a second of the nodes' start. On disks limited to 400 operations and 15 MiB a
second, with cold caches and under load, nodes took **19–30 s** to start, since each reads its whole log. The first minute then averaged 540 and 855
commits a second, and the usual 2,300 followed (two runs of 3a0ca04). One of 46 handoffs spanned that outage, and took over 20 s.

### A full shard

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

### Losing a node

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

### Overload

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

### Other operations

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

### Through the gateway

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
