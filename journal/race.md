# The race against PostgreSQL

Every run that was made is below. The question was whether Leasehold does twice what the best peer does on the same
cores and disk, and where the sale night's capacity lies.

## Method

- An otherwise empty virtual machine with 32 AMD EPYC cores and one disk, a fresh one for each of the three series.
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
