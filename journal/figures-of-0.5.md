# 0.5.0 against 0.4.1 on one machine

[The manual](../docs/performance.md) has the totals. This has every run. Each series had a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which ran nothing else.
The builds took turns, 0.4.1 (e618036d) first, and each used its own driver. Every run had a new cluster and a new seed, and none was discarded. *Steal* is the time lost to the host, summed over all cores.

## The profile-guided build

cfc0e4e6 was built with `scripts/build-pgo`, and 0.4.1 with `cargo build --release`, as each one's manual says. No run lost a lease or had a violation.
The turns had a time limit, and the builds and nights took longer than I had allowed for. So the last night on the disk and many of the short runs were skipped.

`leasehold bench sale-night --rate R`, for 60 s with the workload's own 200 R accounts. Times are in ms. CPU is for each transaction, and steal is of the measured seconds.

| Night | Build | Refused | Checkout p50 / p99 / slowest | p99 of payments, seat maps | Seconds with a p99 over 50 | CPU, µs: nodes, clients | KB written | Cut to grant | Steal, s |
|---|---|---|---|---|---|---|---|---|---|
| 110,000, in memory | 0.4.1 | 84,286 | 83.1 / refused | Refused, 353 | 60 | 160, 91.7 | | 5,024 | 55 |
| | | 0 | 25.1 / 97.5 / 766 | 107, 42.2 | 53 | 150, 89.8 | | 5,019 | 10 |
| | | 0 | 25.8 / 115 / 530 | 127, 46.1 | 44 | 150, 90.2 | | 5,018 | 19 |
| | cfc0e4e6 | 0 | 10.8 / 23.8 / 150 | 25.2, 10.7 | 1 | 146, 81.9 | | 5,023 | 6 |
| | | 0 | 13.2 / 29.8 / 84.5 | 32.9, 13.2 | 1 | 144, 79.1 | | 5,020 | 40 |
| | | 0 | 10.4 / 22.1 / 99.7 | 23.1, 10.0 | 0 | 145, 81.8 | | 5,022 | 4 |
| 60,000, on the disk | 0.4.1 | 0 | 15.4 / 104 / 308 | 110, 9.0 | 13 | 227, 121 | 8.89 | 5,047 | 26 |
| | | 0 | 13.5 / 91.7 / 304 | 92.9, 9.5 | 10 | 222, 114 | 9.05 | 5,015 | 3 |
| | | 0 | 16.4 / 803 / 1,679 | 873, 198 | 20 | 212, 108 | 9.09 | 5,032 | 5 |
| | cfc0e4e6 | 0 | 15.7 / 55.6 / 131 | 58.4, 9.4 | 20 | 199, 98.6 | 8.90 | 5,024 | 38 |
| | | 0 | 10.6 / 50.1 / 176 | 56.2, 8.8 | 7 | 202, 103 | 8.96 | 5,027 | 8 |

The hot sale sold 69 to 78 seats a second in every night. I did not run it alone, so capacity's rule that it keeps half its rate is unchecked. Bytes are all that the block device took.

The closed loops ran for 4 s on the disk, under `taskset -c 14-27`, with under a second of steal each. Cells are commits a second, p50 / p99 in ms, and the nodes' + clients' µs.

| | Build | First turn | Second | Third |
|---|---|---|---|---|
| `checkout --clients 640` | 0.4.1 | 57,260, 10.4 / 19.6, 132 + 64 | 62,215, 9.8 / 14.9, 119 + 60 | |
| | cfc0e4e6 | 56,743, 10.6 / 15.4, 132 + 56 | 57,913, 10.4 / 16.2, 127 + 55 | 62,342, 9.7 / 14.7, 118 + 51 |
| With 1,400 | cfc0e4e6 | 72,804, 18.0 / 28.1, 111 + 49 | | 85,204, 15.4 / 23.3, 93 + 42 |
| With 64 | cfc0e4e6 | 16,627, 3.7 / 5.8, 357 + 114 | | 17,658, 3.5 / 5.2, 341 + 110 |
| `hot-row` | 0.4.1 | 1,377, 185 / 197, 1,622 + 122 | 1,482, 173 / 183, 1,552 + 118 | |
| | cfc0e4e6 | 1,471, 173 / 188, 1,509 + 102 | | 1,622, 157 / 171, 1,410 + 89 |
| `payment --clients 60` | 0.4.1 | 14,027, 3.9 / 18.2, 456 + 155 | | |
| | cfc0e4e6 | | | 16,279, 3.4 / 14.1, 351 + 110 |
| With 76 and `--lock-receipt` | cfc0e4e6 | | | 25,777, 2.7 / 9.7, 238 + 81 |
| `sale-night --rate 300 --secs 8 --no-cuts --hot-buyers 0`, on all cores | cfc0e4e6 | | | 283, 3.8 / 6.1, 6,719 + 589 |

## Plain builds

8f70c728 and 0.4.1, both built with `cargo build --release`, on a second machine. No run lost a lease or had a violation. Only the release's last fix, to [a shard's questions](asking-a-primary.md), came later.
Steal over a whole turn was about 2, 2 and 3 s for 0.4.1, and 72, 3 and 14 for 8f70c728, whose turns were longer. That favours 0.4.1, but not in the second pair.

The nights with faults are those of [stragglers-against-0.4.1](stragglers-against-0.4.1.md#with-faults), which explains the columns. The night with only the lost zone was skipped for time.

| Faults | Build | Refused | Whole p50 / p99 | Before | During | Slowest | Changes of leader | Steal, s |
|---|---|---|---|---|---|---|---|---|
| Both | 0.4.1 | 494,741 | none | 13 / 30 | none | none | 16 | 1 |
| | | 172,063 | 225 / none | 10 / 18 | 364 / 7,074 | none | 18 | 0 |
| | | 462,730 | 9,863 / none | 14 / 22 | none | none | 13 | 1 |
| | 8f70c728 | 0 | 34 / 368 | 15 / 25 | 37 / 84 | 1,101 | 13 | 44 |
| | | 0 | 18 / 316 | 8 / 12 | 27 / 64 | 1,110 | 13 | 0 |
| | | 0 | 22 / 313 | 9 / 13 | 30 / 71 | 1,072 | 13 | 3 |
| Slow node | 8f70c728 | 0 | 9 / 246 | 9 / 13 | 9 / 13 | 972 | 2 | 1 |
| None | 8f70c728 | 0 | 8 / 13 | 8 / 12 | 8 / 12 | 27 | 0 | 1 |

`sale-night --rate 110000 --secs 15 --accounts 3000000 --no-cuts`, in memory, refused nobody:

| Build | Checkout p50 / p99 / slowest | p99 of payments, seat maps | CPU, µs: nodes, clients | Steal in the whole run, s |
|---|---|---|---|---|
| 0.4.1 | 22.3 / 262 / 1,062 | 299, 89.2 | 148, 89.7 | 1 |
| | 17.2 / 38.9 / 117 | 43.1, 17.2 | 146, 88.4 | 2 |
| | 16.4 / 30.8 / 66.6 | 34.0, 13.9 | 146, 87.5 | 2 |
| 8f70c728 | 27.6 / 133 / 387 | 153, 48.9 | 146, 90.2 | 26 |
| | 15.4 / 34.1 / 87.0 | 37.2, 14.2 | 149, 84.0 | 0 |
| | 23.1 / 187 / 547 | 242, 67.1 | 148, 89.9 | 9 |

So plain builds cost the same at this rate, and the first series' gain in CPU may all be the profile's. I did not time 0.4.1 with a profile.

The closed loops are as above, again with under a second of steal each. PostgreSQL is [set up as before](race.md#method), and its cells have only the servers' µs.

| | Build | First turn | Second | Third |
|---|---|---|---|---|
| `checkout --clients 640` | 0.4.1 | 57,507, 10.4 / 18.7, 128 + 64 | 56,027, 10.9 / 15.4, 131 + 67 | 56,751, 10.7 / 15.7, 131 + 66 |
| | 8f70c728 | 47,798, 12.6 / 18.8, 161 + 69 | 50,636, 11.9 / 17.5, 155 + 66 | 45,488, 13.2 / 20.1, 172 + 72 |
| With 1,400 | 8f70c728 | 65,803, 19.9 / 30.8, 123 + 55 | 67,708, 19.4 / 29.4, 123 + 55 | 55,697, 23.4 / 38.5, 146 + 66 |
| With 64 | 8f70c728 | 13,748, 4.5 / 6.1, 463 + 153 | 13,230, 4.6 / 6.3, 477 + 157 | 10,670, 5.6 / 9.0, 568 + 182 |
| With 128 | PostgreSQL | 14,151, 8.0 / 19.1, 662 | 14,629, 7.8 / 18.6, 651 | 14,117, 8.0 / 19.7, 669 |
| `payment --clients 60` | 0.4.1 | 14,113, 3.9 / 16.8, 450 + 148 | 13,661, 4.0 / 23.9, 468 + 156 | 14,290, 3.9 / 16.2, 448 + 154 |
| | 8f70c728 | 12,155, 4.4 / 23.0, 506 + 160 | 12,202, 4.6 / 16.4, 502 + 159 | 11,556, 4.6 / 26.0, 537 + 165 |
| With 76 and `--lock-receipt` | 8f70c728 | 19,130, 3.7 / 14.6, 338 + 115 | 17,570, 3.9 / 17.5, 360 + 123 | |
| With 48 | PostgreSQL | 15,290, 2.6 / 14.4, 502 | 14,898, 2.7 / 15.6, 532 | 15,329, 2.7 / 14.2, 514 |
| `hot-row` | 0.4.1 | 1,306, 190 / 238, 1,614 + 126 | 1,316, 196 / 213, 1,647 + 139 | 1,340, 191 / 201, 1,629 + 134 |
| | 8f70c728 | 1,286, 199 / 206, 1,714 + 128 | 1,176, 218 / 235, 1,763 + 147 | 891, 270 / 430, 2,107 + 222 |
| The night at 300 a second, for 5 s | 0.4.1 | 280, 4.5 / 7.8, 7,421 + 857 | 293, 4.5 / 6.4, 7,177 + 810 | 288, 4.5 / 8.9, 7,264 + 798 |
| | 8f70c728 | 288, 4.7 / 6.8, 7,684 + 882 | 288, 5.1 / 8.5, 7,857 + 925 | 297, 4.4 / 6.7, 7,119 + 742 |

Each of these ran once, on 8f70c728 alone:

| Workload | Result | Payments beside it: commits a second, p99 |
|---|---|---|
| `storm` | Free after 5,070 ms, with one transaction and with 5,000 | 40,928, 8.9 ms, or 0.88 times the usual p99 |
| `heartbeats --warm-up 10 --secs 15`, whose holders share the nodes' cores | No lease lost | 36,952, 12.9 ms: 0.90 and 1.40 times the usual |
| `zombie` | No zombie commit | 49,837, 7.5 ms |
| `handoff` with every case, in memory on another machine, at a load of about 70 on 32 cores | 5,008 ms for a cut holder, and at most 5,849 in 16 trials with failing leaders. It missed its target for `hot_row_rate_ratio`, and counted 113,766 attempts refused as `leader_link`. I looked into neither | |

## Every other call

The same two builds with their own clients, against `leasehold up` in memory, on 12 cores of that busy machine at a high priority. Cells are the ms of 0.4.1 and of 8f70c728: the median of three turns' medians.
A number is the keys in the call, and values have 200 bytes. \* marks a call whose best turn was over a tenth slower than 0.4.1's worst. One build's turns often differ by a third.

| Call | Rust | Python | TypeScript |
|---|---|---|---|
| get | 0.33, 0.32 | 1.28, 2.13 | 0.96, 0.78 |
| get 1 MiB | 1.35, 1.68 | 6.41, 8.29 | 7.44, 7.96 |
| put | 0.86, 1.02 | 4.27, 4.23 | 3.32, 3.92 |
| put 1 MiB | 8.08, 9.41 | 18.53, 30.63 | 26.73, 29.54 |
| put with ttl | 0.91, 1.04 | 4.26, 4.45 | 3.05, 3.53 |
| delete | 0.71, 0.87 | 3.33, 5.01 | 3.19, 3.76 |
| add | 0.74, 0.69 | 3.23, 4.64 | 2.23, 2.60 |
| take | 0.83, 1.00 | 3.11, 5.29 | 2.03, 2.68 \* |
| commit and outcome | 1.25, 1.66 \* | 4.68, 7.19 | 5.04, 4.86 |
| batch_get 4 | 0.26, 0.62 \* | 1.56, 2.45 \* | 1.30, 1.33 |
| scan 4 | 0.38, 0.65 \* | 2.08, 3.08 | 1.41, 1.73 |
| reverse scan 4 | 0.33, 0.73 \* | 2.33, 2.28 | 1.15, 1.96 |
| snapshot and scan_iter 4 |  | 3.00, 3.55 | 1.63, 2.53 |
| blind writes 4 | 1.52, 1.76 | 4.66, 6.00 | 4.05, 4.56 |
| lock and commit 4 | 1.30, 1.60 | 4.65, 4.63 | 3.17, 4.72 |
| lock_if and rollback 4 | 0.97, 1.15 | 4.18, 3.85 | 2.04, 3.39 \* |
| lock and unlock 4 | 1.40, 1.78 | 6.84, 5.37 | 3.57, 4.43 |
| skip_locked 4 | 1.00, 1.09 | 3.15, 4.05 | 2.33, 3.27 \* |
| lock_first 4 | 0.95, 1.38 | 3.20, 4.13 | 2.47, 2.62 |
| serializable 4 | 2.06, 2.73 \* | 5.97, 7.84 | 4.56, 6.24 |
| detach, extend, resume 4 |  | 13.47, 13.60 | 9.10, 11.32 |
| held 4 |  | 1.58, 2.03 | 1.35, 1.76 |
| watch a commit 4 |  | 43.66, 43.17 | 43.56, 44.23 |
| batch_get 5000 | 7.87, 9.03 | 46.31, 42.98 | 45.76, 47.80 |
| scan 5000 | 4.08, 4.92 | 21.18, 23.14 | 19.00, 20.71 |
| reverse scan 5000 | 4.72, 6.26 | 25.39, 22.73 | 21.22, 25.94 |
| snapshot and scan_iter 5000 |  | 32.40, 32.21 | 30.14, 36.33 |
| blind writes 5000 | 30.30, 31.69 | 98.12, 102.13 | 59.23, 64.66 |
| lock and commit 5000 | 44.40, 43.11 | 125.93, 137.56 | 62.17, 74.38 |
| lock_if and rollback 5000 | 19.13, 21.41 | 67.49, 66.07 | 40.05, 53.16 |
| lock and unlock 5000 | 20.42, 27.88 | 55.06, 59.64 | 47.82, 43.72 |
| skip_locked 5000 | 13.37, 13.16 | 39.20, 37.95 | 21.53, 26.18 |
| lock_first 5000 | 1.76, 1.89 | 11.82, 9.60 | 5.22, 6.22 |
| serializable 5000 | 23.70, 31.74 | 67.77, 65.95 | 54.73, 64.43 |
| detach, extend, resume 5000 |  | 180.61, 187.07 | 104.16, 114.00 |
| held 5000 |  | 1.99, 2.73 | 0.95, 1.66 |
| watch a commit 5000 |  | 153.71, 182.41 | 102.43, 108.10 |
| detach, resume 4 | 2.48, 3.02 |  |  |
| detach, resume 5000 | 73.71, 78.16 |  |  |

In `examples/sizes`, gets one at a time just after the load took 293-538 µs, against 73-206. A million rows took 2.8-3.6 s against 2.1-2.5 by `batch_get`, and 2.5-2.9 against 1.1-2.2 in pages.
Two earlier turns of 4c76cb8f also had the slower gets, and the slower small reads in Rust. For the gets I suspect the [I/O threads' pace](io-threads.md#each-part) of 250 µs, which lasts for a second after a load. That is not tested, and nothing was fixed.

## What limits each missed goal

| Goal | Result | What limits it | What was tried |
|---|---|---|---|
| A p99 of 50 ms at 60,000 on the disk | 50.1 and 55.6 | Three nodes write 535 MB a second to one disk. Seat maps, which wait for no sync, keep a p99 of 9 ms, and the same build in memory has 22-30 at nearly twice the rate | [night-tail](night-tail.md#at-60000) |
| 140 µs of the nodes' CPU | 144-146 | A flat profile, and rounds that each serve few transactions. The fall from 0.4.1's 201 at 80,000 is mostly the higher rate's: 0.4.1 takes 150 at 110,000 | [roofline](roofline.md#what-limits-it-now), [a-nodes-wake-ups](a-nodes-wake-ups.md#what-stands-in-the-way) |
| 80 µs of the clients' | 79-82 | A flat profile too, with packets and wake-ups for each call | [roofline](roofline.md#each-change-by-itself), [client-cpu](client-cpu.md) |
| 6.5 KB written | 8.9-9.0, as in 0.4.1 | Values do not compress, and an account is logged on two shards. Sending only its changed bytes would weaken salvage | [a-nodes-wake-ups](a-nodes-wake-ups.md#what-stands-in-the-way), [protocol-prototypes](protocol-prototypes.md) |
| 5 times PostgreSQL's checkouts | 3.4 at the same p99, and 4.7 with 1,400 clients | At 640 clients a commit takes about 230 µs, so 14 cores are three quarters busy. The profile-guided build did 57,000-85,000, but on a machine where PostgreSQL did not run | [payments](payments.md#what-was-tried), [roofline](roofline.md) |
| `hot-row` and `payment` within 5% of 0.4.1 | 11% and 14% slower without the profile, and `checkout` 16% | Not known. The nodes take 8%, 12% and 23% more CPU for each commit. It was found after the last change to the product, and no profile was taken | [io-threads](io-threads.md#results) and [a-nodes-wake-ups](a-nodes-wake-ups.md#where-the-extra-time-was), where such a loss came and went on 32 cores |
