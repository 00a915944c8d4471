# The race against PostgreSQL

Every run of each series is below, but for the later sale nights, which [shifts.md](shifts.md) and [earlier-figures.md](earlier-figures.md) have. The question was whether Leasehold does twice what the best peer does on the same
cores and disk, and where the sale night's capacity lies.

## Method

- An otherwise empty virtual machine with 32 AMD EPYC cores and one disk, a fresh one for each series.
  Its host has other tenants, so compare figures within a series.
- Leasehold: a release build, 3 nodes and 12 shards unless stated, real fsync, a new cluster and a new seed each run,
  and the audit after each. A run is `scripts/measure WORKLOAD FLAGS`, which wraps `leasehold bench`.
- PostgreSQL 18 from conda-forge: a primary and two standbys, `synchronous_standby_names = 'ANY 1 ...'`, fsync on,
  3 GB of shared buffers, its WAL files made beforehand. A tokio-postgres driver, which is not in this repository,
  pipelines `BEGIN` with `SELECT FOR UPDATE`, and one prepared write with `COMMIT`. Afterwards it compares every balance,
  every seat and the number of records with what clients were told. Its client counts come from an earlier sweep.
- In the comparisons servers and driver share 14 cores (`taskset -c 14-27`). `sale-night` has all 32.
- CPU is user and system time of all replicas, for each commit.

## 1. Finding the client counts (392ce0f)

One run each, 4 s after 1 s of warm-up. No refusal, lost lease or violation.

| Workload | Clients / coordinators | Commits/s | p50 / p99 ms | CPU µs |
|---|---|---|---|---|
| `checkout` | 384 / 4 | 32,471 | 10.9 / 21.1 | 188 |
| | 512 / 4 | 35,648 | 13.2 / 23.0 | 181 |
| | 768 / 4 | 44,619 | 16.0 / 26.0 | 156 |
| | 768 / 2 | 43,511 | 16.3 / 26.7 | 147 |
| | 1,024 / 4 | 44,791 | 21.1 / 36.2 | 163 |
| `payment` | 32 / 1 | 9,960 | 3.1 / 6.4 | 400 |
| | 48 / 2 | 13,824 | 3.3 / 8.4 | 292 |
| | 64 / 1 | 14,870 | 3.6 / 26.8 | 275 |
| | 64 / 2 | 14,269 | 3.8 / 27.3 | 289 |
| | 96 / 2 | 14,729 | 3.8 / 86.2 | 280 |
| | 128 / 2 | 16,199 | 3.6 / 131 | 256 |
| `hot-row` | 256 / 1 | 1,449 | 176 / 193 | 1,915 |
| | 256 / 4 | 1,608 | 158 / 186 | 1,863 |

Past 48 clients `payment` gains little rate and its p99 grows fast, as a queue at its hottest row would have it.

`sale-night --secs 20`, too short to count as capacity. No lost lease or violation.

| Nodes | Rate | p50 / p99 ms | Payment / seat map p99 | Refused | Within limits | Each second's p99 |
|---|---|---|---|---|---|---|
| 3 | 25,000 | 35.9 / 91.4 | 105 / 58.9 | 0 | no | 67-124 throughout |
| 3 | 30,000 | 41.9 / refused | refused | 10,251 | no | refusals for 2 s, 174, 138, then 51-95 |
| 6 | 25,000 | 12.2 / 93.8 | 122 / 48.8 | 0 | no | 14-39, but 51-150 for 7 s; cause not found |
| 6 | 30,000 | 16.2 / 37.7 | 41.6 / 21.3 | 0 | yes | 24-53 |

## 2. The race (a6c5bf6, baseline 54c571b)

Three rounds of baseline, PostgreSQL, Leasehold, with the other systems stopped. 10 s after 2 s of warm-up; `hot-row`
5 s. Cells give rounds 1, 2 and 3. Every check passed, with no error, refusal or lost lease.

In round 1 the machine's CPUs waited about 80 s for the host, both during the baseline's runs and during the others',
against under 0.4 s in later rounds. PostgreSQL's 5,906 payments and the baseline's first round probably show that.
Ratios are of medians.

| Workload | System (clients) | Commits/s | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 12,591, 13,966, 15,641 | 8.8, 8.2, 7.3 | 23.6, 18.3, 17.6 | 718, 687, 610 |
| | Leasehold (384) | 40,236, 36,455, 38,741 | 8.8, 9.8, 9.3 | 16.2, 15.8, 14.9 | 153, 165, 155 |
| | Leasehold (768) | 50,679, 49,883, 52,695 | 14.0, 14.2, 13.4 | 25.3, 24.2, 22.5 | 136, 142, 135 |
| | Baseline (768) | 19,974, 38,353, 34,877 | 36.0, 18.5, 20.8 | 54.3, 33.2, 35.9 | 166, 104, 113 |
| `payment` | PostgreSQL (48) | 5,906, 15,440, 16,456 | 6.8, 2.6, 2.5 | 39.7, 15.2, 13.5 | 795, 507, 476 |
| | Leasehold (64, 2 coordinators) | 19,352, 18,956, 18,641 | 2.8, 2.8, 2.9 | 19.4, 21.3, 19.6 | 222, 225, 228 |
| | Baseline (the same) | 9,616, 15,403, 15,692 | 4.5, 3.7, 3.7 | 25.2, 18.7, 17.3 | 316, 253, 248 |
| `hot-row` | PostgreSQL (256) | 267, 616, 643 | 777, 308, 289 | 4,223, 1,981, 1,932 | 13,231, 7,840, 7,179 |
| | With an advisory lock first | 687, 730, 796 | 334, 351, 320 | 673, 372, 367 | 1,264, 1,263, 1,151 |
| | Leasehold (256) | 1,788, 1,804, 1,935 | 142, 141, 132 | 156, 157, 152 | 1,750, 1,723, 1,636 |
| | Baseline (256) | 1,074, 1,325, 1,452 | 236, 192, 175 | 281, 212, 195 | 1,309, 1,137, 979 |

| `on-sale` | Last answer ms | p50 ms | p99 ms |
|---|---|---|---|
| PostgreSQL, pool of 100 | 767, 802, 786 | 550, 544, 541 | 695, 714, 705 |
| PostgreSQL, pool of 300 | 1,047, 1,002, 1,078 | 453, 466, 465 | 934, 992, 1,068 |
| Leasehold | 138, 132, 132 | 130, 129, 123 | 138, 132, 129 |
| Baseline | 167, 159, 156 | 149, 147, 140 | 167, 155, 156 |

| `sale-night --rate 10000 --secs 10` | p50 ms | p99 ms | CPU µs | Hot seats/s |
|---|---|---|---|---|
| Leasehold | 5.2, 4.4, 4.9 | 13.9, 12.5, 11.6 | 556, 537, 542 | 60, 88, 61 |
| Baseline | 15.1, 9.8, 8.6 | 63.5, 20.7, 18.8 | 433, 443, 432 | 60, 61, 61 |

- `checkout` meets its target at 384 clients: 2.8 times the rate, a lower p99, 155 µs. At 768 it does 3.6 times the
  rate, but its p99 is worse than PostgreSQL's. The sweep chose 768 against an older PostgreSQL p99 of 21-61 ms, which
  a quiet machine improved; 384 was run in case it would.
- **`payment` misses**: 1.2 times the rate where 2 was the target, and with a worse p99. Its hottest row is in 2.7% of
  payments, so 19,000 a second pass that row on about every 2 ms. More clients cannot help; shorter rounds would.
- `hot-row` meets its target against the advisory lock: 2.5 times the rate, 0.42 of the p99, but more CPU.
- `on-sale` meets its target, in 0.17 of the time. 100 ms of the 132 are the hold.
- Against the baseline: `checkout` 1.45 times the rate, `payment` 1.23, `hot-row` 1.36, `on-sale` 0.83 of the time and
  `sale-night` 0.60 of the p99. That was paid for in CPU: a fifth to a half more a commit, except in `payment`.

## 3. The sale night (278ac39)

One run each, as defined: default accounts, cuts and the hot sale on. No refusal, lost lease or violation in any. About
1% was apart, and the slowest handoff after a cut took 5.00-5.06 s. [The plot](latency.svg) has these runs, the
median run at 10,000 from the race, and the 20 s runs of the first series.

| Nodes | Rate | Seconds | p50 / p99 ms | Payment / seat map p99 | Within limits | Hot seats/s | Sale to "no" p99 | CPU µs |
|---|---|---|---|---|---|---|---|---|
| 3 | 0 | 20 | | | | 68.5 | 4.7 | |
| 3 | 5,000 | 10 | 4.1 / 8.8 | 9.7 / 4.7 | yes | 87.0 | 5.2 | 940 |
| 3 | 15,000 | 60 | 6.5 / 15.0 | 16.3 / 8.0 | yes | 69.3 | 10.8 | 389 |
| 3 | 20,000 | 60 | 10.6 / 43.7 | 53.0 / 24.2 | **no** | 64.6 | 26.6 | 330 |
| 6 | 20,000 | 60 | 7.1 / 147 | 164 / 61.4 | **no** | 73.7 | 144 | 491 |
| 6 | 30,000 | 60 | 10.5 / 96.8 | 106 / 39.0 | **no** | 69.5 | 48.2 | 381 |

**Both targets are missed.** The capacity shown is 15,000 a second, against 30,000. Nothing between 15,000 and 20,000
was tried, and 20,000 failed only by its payments' 53 ms. The p99 at 20,000 is 43.7 ms, against 20.

The 20 s pass at 30,000 on 6 nodes did not hold for 60 s. Six nodes lower the median, but their p99 comes in bumps of
several seconds, and was worse at 20,000 than at 30,000. The cause was not found. One untested guess is that flushes and
compactions of all nodes meet on the one disk. Each second's p99, by the time of acknowledgement:

```text
3 nodes, 20,000: 60 61 76 51 56 85 59 56 39 34 34 30 30 33 27 26 26 24 29 29 28 41 33 37 30 25 20 18 27 25
                 22 21 20 18 51 38 24 23 21 24 19 18 19 18 26 49 61 53 34 33 26 22 20 23 47 29 28 21 17 16
6 nodes, 20,000: 41 24 16 17 13 11 15 13 12 14 24 23 21 15 23 14 13 11 13 15 34 24 16 13 12 115 106 80 14 13
                 114 80 58 38 42 109 275 300 225 141 82 59 44 72 100 54 60 61 40 36 33 29 19 35 27 20 31 49 52 46
6 nodes, 30,000: 16 26 18 20 16 12 12 13 12 20 50 46 44 45 39 38 39 36 30 27 27 27 31 27 46 38 39 30 45 42
                 34 30 30 24 22 22 29 31 32 31 28 25 26 26 22 21 40 35 57 38 42 67 52 43 51 50 55 95 102 137
```

`hot_release_to_grant_p99_ms` read 2.0-2.9 s in every run of all three series, even with the hot sale alone. Whether the
store or the way it is measured is at fault was not looked into.

### A node killed at 80% of capacity

`sale-night --rate 12000 --secs 30 --kill-node-at 8`, one run. The node is started again at second 13.

```text
23 22 15 18 22 15 11 10 | killed: 66 51 23 14 13 | restarted: 247 255 225 164 116 78 27 10 9 12 12 10 11 10 9 9 10
```

The p99 is back in its usual range 2 s after the kill, with no refusal and no lease lost, which meets the target.
**The node's return costs more than its death**: 7 s of a p99 up to 255 ms, and 167 ms over the run. A checkout is
counted when it ends, so a slow lock shows again a hold later.

### Memory

`heartbeats --secs 1 --clients 16 --accounts 10000 --shards 12`, one run: opening 150,000 transactions of one lock each
grew the three nodes' resident memory by 2,858 bytes each in all, or 953 a replica on average. The target is under 2 KiB.

## 4. The race again (8383166, baseline 54c571b)

The method of the second series, after the changes in [shifts.md](shifts.md). Every check passed, with no refusal or lost lease.
The host took 15, 58 and 103 s from Leasehold's rounds, each of which ended with a sale night, and 3-7 s from the others'.

| Workload | System (clients) | Commits/s | p99 ms | CPU µs |
|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 14,188, 14,393, 14,190 | 15.8, 15.3, 16.2 | 677, 669, 656 |
| | Leasehold (384) | 36,290, 38,135, 30,648 | 18.0, 16.6, 35.8 | 235, 229, 240 |
| | Baseline (384) | 16,335, 26,532, 30,236 | 48.8, 36.3, 19.2 | 233, 156, 134 |
| `checkout`, another machine | PostgreSQL (128) | 14,479, 15,260, 15,330 | 15.8, 14.9, 14.8 | 661, 631, 630 |
| | Leasehold (256) | 31,268, 33,686, 32,319 | 14.3, 12.9, 13.6 | 261, 247, 257 |
| `payment` | PostgreSQL (48) | 14,389, 15,030, 15,362 | 12.9, 12.4, 12.1 | 557, 525, 509 |
| | Leasehold (64) | 14,581, 13,609, 15,849 | 26.0, 31.7, 22.7 | 313, 330, 286 |
| | Baseline (64) | 9,032, 12,329, 15,549 | 26.3, 22.0, 17.9 | 416, 310, 252 |
| `hot-row` | PostgreSQL, advisory (256) | 701, 727, 777 | 393, 384, 369 | 1,256, 1,214, 1,166 |
| | Leasehold (256) | 1,712, 1,593, 1,642 | 161, 178, 174 | 1,731, 1,811, 1,743 |
| | Baseline (256) | 1,215, 1,196, 1,463 | 227, 227, 191 | 1,226, 1,214, 1,024 |

`on-sale`'s last answer took 714, 781 and 791 ms on PostgreSQL, 149, 149 and 135 on Leasehold, and 150, 154 and 153 on the baseline.

At 384 clients the checkout's p99 was worse than PostgreSQL's, so I ran 256, which meets the target. All the ratios to PostgreSQL are
lower than in the second series. The ratios to the baseline are about the same, so the machine explains most of that. The checkout's
CPU is a real loss: half as much again, for workers that poll.

## 5. With old versions left in place (7d129a6 against 81059a0)

The same method, after [versions.md](versions.md). Every check passed, with no refusal or lost lease. The host took 51, 8 and 30 s
from the new build's rounds, and 52, 88 and 7 s from the others'.

| Workload | System (clients) | Commits/s | p99 ms | CPU µs |
|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 12,616, 14,559, 15,161 | 21.3, 18.2, 17.3 | 696, 632, 612 |
| | 7d129a6 (256) | 35,690, 33,360, 36,864 | 12.3, 13.9, 12.5 | 242, 255, 235 |
| | 81059a0 (256) | 29,625, 31,167, 32,980 | 14.3, 13.9, 13.0 | 273, 262, 254 |
| `payment` | PostgreSQL (48) | 12,861, 15,456, 16,328 | 19.0, 14.6, 12.7 | 586, 495, 473 |
| | 7d129a6 (64) | 16,824, 17,338, 16,941 | 20.8, 22.5, 20.3 | 272, 263, 275 |
| | 81059a0 (64) | 13,784, 16,014, 16,803 | 25.8, 22.3, 23.0 | 335, 280, 270 |
| `hot-row` | PostgreSQL, advisory (256) | 654, 831, 824 | 444, 394, 347 | 1,339, 1,076, 1,112 |
| | 7d129a6 (256) | 1,674, 1,577, 1,762 | 169, 179, 158 | 1,795, 1,835, 1,731 |

`on-sale`'s last answer took 790, 790 and 785 ms on PostgreSQL, and 142, 143 and 132 on Leasehold. The sale nights of this series are in
[versions.md](versions.md#what-it-gave).

## 6. Once more, with the baseline (17c0f11)

The same method. This machine's host was busy: it took 47, 152 and 125 s from Leasehold's rounds, and 50, 24 and 335 s from the rounds of PostgreSQL and the
baseline. So every system is slower than in the fifth series, and single rounds are not comparable. No check failed and no lease was lost.

| Workload | System (clients) | Commits/s | p99 ms | CPU µs |
|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 11,808, 14,482, 8,149 | 21.4, 18.0, 34.2 | 732, 650, 829 |
| | Leasehold (256) | 28,071, 27,407, 23,063 | 16.1, 16.0, 38.7 | 277, 278, 262 |
| | Baseline (256) | 25,300, 23,660, 22,846 | 16.2, 17.1, 18.1 | 168, 173, 169 |
| `checkout`, 400 coordinators of one client, 32 cores | Leasehold | 31,774, 19,594, 20,973 | 21.3, 38.4, 33.1 | 362, 397, 366 |
| | Baseline | 9,894, 14,135, 8,821 | 61.5, 52.6, 105 | 334, 247, 328 |
| `payment` | PostgreSQL (48) | 12,413, 14,751, 9,874 | 19.2, 14.1, 22.8 | 593, 528, 647 |
| | Leasehold (64) | 14,362, 15,834, 13,244 | 24.0, 24.2, 30.2 | 323, 291, 320 |
| | Baseline (64) | 12,798, 13,352, 13,613 | 18.9, 21.7, 19.9 | 284, 294, 285 |
| `hot-row` | PostgreSQL, advisory (256) | 676, 768, 658 | 446, 367, 437 | 1,323, 1,206, 1,301 |
| | Leasehold (256) | 1,581, 1,870, 1,688 | 216, 151, 162 | 1,832, 1,673, 1,813 |
| | Baseline (256) | 1,026, 1,278, 1,336 | 453, 222, 221 | 1,266, 1,116, 1,087 |
| `sale-night --rate 10000 --secs 20` | Leasehold | | 10.7, 21.9, 7.9 | 564, 551, 548 |
| | Baseline | | 37.0, 41.9, and 8,845 refusals | 442, 393, 315 |

`on-sale`'s last answer took 711, 916 and 854 ms on PostgreSQL, 148, 144 and 138 on Leasehold, and 161, 148 and 156 on the baseline.

The checkout's ratio of medians is 2.3, but against PostgreSQL's one quiet round it is 1.9. With four busy coordinators the baseline is nearly as quick, and cheaper. What
came after it shows where connections are many, and in the sale night's tail.

### Sale nights of 60 s (4a5b396)

Another machine. Each round ran two rates, and the host's share is for both.

| Rates | Host took, s | Checkout p50, ms | p99 | Payment p99 | CPU µs |
|---|---|---|---|---|---|
| 10,000 | 215, 35, 75 | 6.6, 5.3, 4.7 | 12.5, 11.0, 9.8 | 14, 12, 11 | 627, 570, 557 |
| 20,000 | 38, 8, 32 | 8.4, 7.8, 7.6 | 25.1, 17.6, 15.1 | 28, 21, 17 | 428, 424, 419 |
| 30,000 | As for 20,000 | 9.2, 8.9, 10.0 | 65.9, 33.8, 57.1 | 87, 29, 76 | 368, 370, 361 |
| 40,000 | As for 10,000 | 26.7, 12.6, 14.0 | 108, 188, 104 | 127, 223, 129 | 309, 315, 315 |

So 30,000 held in one run of three here, and in two of three for 7d129a6. Processors are not the limit: for half a minute at 40,000 the p99 was about 20 ms. Each miss is a spell of
10-20 s, most often just after loading. I did not separate the merges that loading leaves behind from the host's share.

```text
30,000: 60 63 89 57 60 90 89 70 59 117 69 64 41 26 23 19 20 21 18 18 16 16 15 15 15 13 12 12 17 18
        17 17 15 14 18 17 15 15 14 14 16 15 15 16 23 23 19 22 20 16 18 15 14 14 17 15 15 17 16 16
40,000: 63 128 140 102 147 108 77 84 125 94 124 95 274 281 227 134 106 73 36 33 39 39 38 36 34 33 29 25 25 25
        21 21 20 20 20 18 22 22 19 21 19 19 21 18 18 19 19 19 16 16 17 18 18 20 18 19 22 18 19 19
```

## 7. What the last fixes cost (e7c4b6f)

They time every lookup and start with reading ahead on. Three alternating runs on 14 cores of a quiet machine, whose host took under a second. No check failed.

| Workload | Build | Commits/s | p99 ms | CPU µs |
|---|---|---|---|---|
| `checkout` | 17c0f11 | 30,528, 35,713, 37,613 | 15.3, 11.8, 11.2 | 279, 241, 231 |
| | e7c4b6f | 36,198, 34,285, 34,610 | 11.9, 12.6, 12.0 | 238, 250, 249 |
| `payment` | 17c0f11 | 15,332, 17,139, 17,146 | 24.5, 22.4, 21.2 | 305, 272, 270 |
| | e7c4b6f | 16,173, 17,298, 16,115 | 22.3, 21.0, 23.8 | 286, 269, 289 |

The medians are 3% and 6% lower, and inside the older build's range. So a cost of a few percent is neither shown nor ruled out.

## 8. With reactors and votes (633ff0a against 46b102b)

The same method, with 5 s after 2 s of warm-up (`hot-row`: 4 s). Each round ran 46b102b, PostgreSQL and the new build. The host took 0.8, 0.2 and 0.2 s from the
first two, and 0.4, 0.6 and 1.4 s from the new build. Every check passed, with no refusal or lost lease.

| Workload | System (clients) | Commits/s | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 13,552, 14,189, 14,221 | 8.5, 8.1, 8.1 | 16.7, 15.9, 16.0 | 714, 687, 680 |
| | 46b102b (256) | 31,868, 29,313, 28,604 | 7.4, 8.0, 8.2 | 13.2, 14.8, 15.4 | 270, 288, 297 |
| | 633ff0a (256) | 29,023, 34,314, 33,533 | 8.3, 6.9, 7.1 | 13.2, 11.3, 12.6 | 248, 210, 213 |
| | 633ff0a (512) | 51,062, 45,125, 48,444 | 9.4, 10.7, 9.7 | 15.8, 17.2, 18.2 | 146, 163, 148 |
| `payment` | PostgreSQL (48) | 11,896, 14,995, 13,416 | 3.5, 2.7, 3.0 | 16.8, 14.1, 16.0 | 697, 536, 617 |
| | 46b102b (64) | 15,445, 16,479, 14,270 | 3.5, 3.3, 3.8 | 27.8, 23.0, 29.8 | 289, 267, 312 |
| | 633ff0a (64) | 14,763, 16,383, 17,387 | 3.8, 3.4, 3.3 | 24.4, 22.4, 16.6 | 447, 389, 370 |
| `payment --lock-receipt` | 633ff0a (64) | 21,868, 20,003, 21,450 | 2.7, 3.0, 2.8 | 6.9, 7.6, 7.0 | 302, 327, 310 |
| | 633ff0a (48) | 17,483, 14,847, 16,889 | 2.6, 3.1, 2.7 | 5.3, 6.6, 5.6 | 367, 436, 382 |
| `hot-row` | PostgreSQL, advisory (256) | 570, 727, 750 | 440, 352, 343 | 511, 367, 398 | 1,543, 1,376, 1,250 |
| | 46b102b (256) | 1,667, 1,514, 1,448 | 155, 168, 175 | 168, 184, 199 | 1,797, 1,884, 1,895 |
| | 633ff0a (256) | 1,153, 1,024, 1,110 | 220, 251, 227 | 240, 270, 260 | 1,013, 1,306, 1,045 |

`on-sale`'s last answer took 814, 906 and 820 ms on PostgreSQL with a pool of 100, and 152, 179 and 166 on Leasehold.

The aims were 4 times PostgreSQL for `checkout`, 1.3 for `payment`, 2 with its receipt locked and 3 for `hot-row`. **All four are missed**: 3.4 with a p99 1 ms worse
(2.4 with a better one), 1.2, 1.6 and 1.5. The hot row has 0.73 of 46b102b's rate, and a payment takes a third more CPU. 46b102b did not run with 512 clients, so how much
of the 3.4 is the client count is not known.

### Sale nights at 30,000 (c7e4036 against 46b102b)

Another machine, with the builds in turn. Bytes are the disk's own count from the 5th to the 55th second, for each arrival. No lease was lost and every audit passed.

| Build | Host took, s | Checkout p50, ms | p99 | p99.9 | Payment p99 | Seat map p99 | Refused | CPU µs | KB |
|---|---|---|---|---|---|---|---|---|---|
| 46b102b | 449 | 22.7 | 167 | 221 | 182 | 90 | 0 | 334 | 10.8 |
| c7e4036 | 183 | 11.8 | 29.4 | 38 | 32 | 11 | 0 | 417 | 10.5 |
| 46b102b | 71 | 11.4 | 70.7 | 111 | 84 | 35 | 0 | 348 | 11.3 |
| c7e4036 | 15 | 6.5 | 31.1 | 106 | 32 | 7 | 0 | 468 | 11.9 |
| 46b102b | 26 | 9.2 | 34.6 | 76 | 36 | 14 | 645 | 362 | 10.8 |
| c7e4036 | 3 | 5.8 | 25.0 | 43 | 28 | 8 | 0 | 473 | 12.2 |

The host grew calmer throughout and 46b102b went first in each pair, so the new build always had the better machine. With 183 s taken it still beat the old one with 26.

The aims of 15 ms, 150 µs and 6.5 KB are **all missed**. CPU is a third higher than before, and bytes are no lower. They come at 9.1-9.5 KB for 45 s, and then in a burst, in every run.
I take that for all stores reaching their first compaction of 32 runs together, but did not confirm it. The 7.5 KB of [disk-path.md](disk-path.md) came from runs of 20 s.

```text
MB/s in each 5 s, third pair
46b102b: 335 272 334 306 291 281 367 357 356 336
c7e4036: 268 298 307 280 279 296 279 270 443 940
Each second's p99, c7e4036, second and third run
11 13 13 12 12 12 13 11 11 12 12 11 14 17 16 14 13 13 41 128 106 107 43 18 13 11 14 16 12 12
14 13 13 14 12 15 30 28 25 23 23 18 12 30 25 20 31 26 20 18 16 17 25 34 35 37 33 29 29 27

10 10 11 29 25 21 18 14 13 15 13 16 13 13 12 11 23 21 19 18 23 32 25 20 17 17 18 17 13 18
19 17 20 32 30 37 31 34 49 44 35 28 22 26 21 32 34 27 18 26 21 21 25 22 26 30 27 25 24 26
```

## 9. Looking for the capacity (7cc93ff)

Another machine, in this order. Each miss lowered the rate by 10,000, so 60,000 ran once. No lease was lost and every audit passed. "x" is a p99 that is a refusal.

| Rate | Host took, s | Commits/s | Checkout p50, ms | p99 | Payment p99 | Refused | CPU µs | KB | Slowest handoff, s |
|---|---|---|---|---|---|---|---|---|---|
| 60,000 | 99 | 43,399 | 125 | x | x | 822,606 | 287 | 11.7 | 5.32 |
| 50,000 | 32 | 41,665 | 82 | x | x | 331,559 | 288 | 14.3 | 5.14 |
| 40,000 | 137 | 37,302 | 32 | 234 | 249 | 7,365 | 327 | 15.6 | 5.03 |
| 40,000 | 54 | 37,413 | 23 | 91 | 99 | 0 | 346 | 14.9 | 5.04 |
| 32,000, `--counter add` | 20 | 29,747 | 9.7 | 371 | 353 | 16,986 | 456 | 14.9 | 5.03 |

**The aim of 60,000 is missed by half.** The 18 ms at that rate in [reactors.md](reactors.md) were 6 s on tmpfs. Here refusals began in the tenth second, before the burst of writes,
with 11 cores idle and 4 more waiting for the disk. So all processors together are not the limit. I did not separate the disk's latency from a saturated thread.

```text
MB/s in each 5 s
60,000: 697 565 529 521 848 1049 834 870 652 459
50,000: 533 591 1085 1164 837 606 507 554 515 741
40,000: 342 336 694 922 957 645 461 556 612 691
40,000: 508 395 735 915 931 561 485 458 502 461
Each second's p99 with the counter
21 22 21 21 21 21 35 71 x x x 52 37 26 23 20 22 27 35 90 81 50 25 16 19 26 52 54 46 43
34 28 22 86 x x 63 22 28 28 54 106 96 43 27 30 32 36 74 107 83 49 57 147 361 171 153 146 x x
```

The counter's spikes come every 6-8 s, also before the burst, and the plain runs have none like them. Their cause is not known, and no plain run at 32,000 stands beside this one.

`handoff --case cut-holder` freed the rows in 5.00 s. `--case dead-holder` took at worst 5.22 s with `--fault kill`, and 5.50 with each of `pause`, `isolate` and `deafen`. That is one run
each, all five at once on clusters of their own, and the host took 0.5 s.

## 10. With staggered compactions and polling (cfd3e1a)

Another machine. `hot-row` on 14 cores, 4 s after 1 s, in turn: 46b102b did 1,672, 1,887 and 1,654 a second (p99 170, 153, 167 ms), and cfd3e1a 1,682, 1,742 and 1,623 (170, 166, 178).
So polling closes that gap. Then two sale nights at 30,000, with no refusal, lost lease or violation:

| Host took, s | Checkout p50, ms | p99 | Payment p99 | Seat map p99 | CPU µs | KB |
|---|---|---|---|---|---|---|
| 6 | 6.3 | 26.4 | 29 | 8 | 491 | 11.1 |
| 113 | 14.3 | **83.5** | 71 | 12 | 411 | 11.0 |
