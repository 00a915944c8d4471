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

## What limits each missed goal

| Goal | Result | What limits it | What was tried |
|---|---|---|---|
| A p99 of 50 ms at 60,000 on the disk | 50.1 and 55.6 | Three nodes write 535 MB a second to one disk. Seat maps, which wait for no sync, keep a p99 of 9 ms, and the same build in memory has 22-30 at nearly twice the rate | [night-tail](night-tail.md#at-60000) |
| 140 µs of the nodes' CPU | 144-146 | A flat profile, and rounds that each serve few transactions. The fall from 0.4.1's 201 at 80,000 is mostly the higher rate's: 0.4.1 takes 150 at 110,000 | [roofline](roofline.md#what-limits-it-now), [a-nodes-wake-ups](a-nodes-wake-ups.md#what-stands-in-the-way) |
| 80 µs of the clients' | 79-82 | A flat profile too, with packets and wake-ups for each call | [roofline](roofline.md#each-change-by-itself), [client-cpu](client-cpu.md) |
| 6.5 KB written | 8.9-9.0, as in 0.4.1 | Values do not compress, and an account is logged on two shards. Sending only its changed bytes would weaken salvage | [a-nodes-wake-ups](a-nodes-wake-ups.md#what-stands-in-the-way), [protocol-prototypes](protocol-prototypes.md) |
