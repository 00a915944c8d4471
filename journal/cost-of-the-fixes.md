# What the fixes after 0.5.0 cost

At 354a204a, checkouts on 14 cores are **7% slower** than in the last release, 3a43be26. Payments are 6% slower, and checkouts on 32 cores 3%. `hot-row` and the sale night are level.
An earlier commit, 9a80dade, was 0 to 3% slower in those three, which is within the noise.

[The latest commit timed, c0826c55](#c0826c55), does 29% more checkouts on 14 cores than 0.5.0. It does 4% fewer on 32 cores and 3% fewer payments, in runs that overlap, and **its payments' p99 is 35% longer**.

## Method

Each comparison had a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and ext4, which ran nothing else. So compare figures only within a table. Both builds are `cargo build --release --locked`.
They took turns, the old one first, three times each, with new seeds and no run discarded. A turn ran these, on three local nodes with real fsync:

```sh
leasehold bench checkout --clients 640 --secs 8 --json
taskset -c 0-13 leasehold bench checkout --clients 640 --secs 8 --json
leasehold bench payment --secs 8 --json
leasehold bench hot-row --secs 8 --json
leasehold bench sale-night --rate 40000 --accounts 2000000 --secs 10 --json
# Only for 9a80dade, after cargo build --release --locked --example published_baskets --target-dir target/ex
TMPDIR=/var/tmp target/ex/release/examples/published_baskets target/release/leasehold cpu
```

Every audit passed, nothing was refused, and no night lost a lease. Steal, summed over the cores, was at most 1 s in a closed loop and 8 s in a night.
The night is short and has a quarter of its usual accounts, so it is no figure for capacity. CPU is for each transaction. The last column says whether the new median lies outside the old build's three runs.

## 354a204a

| | 3a43be26 | 354a204a | Ratio of medians | Outside the old range |
|---|---|---|---|---|
| `checkout` on 32 cores, commits a second | 80,834, 81,261, 81,807 | 80,822, 78,866, 76,924 | 0.97 | **Worse** |
| Its p99, ms | 16.8, 10.8, 11.8 | 10.8, 11.0, 11.8 | 0.93 |  |
| Its nodes' CPU, µs | 203, 201, 198 | 202, 207, 210 | 1.03 | **Worse** |
| `checkout` on 14 cores, commits a second | 53,158, 51,477, 52,336 | 48,599, 47,960, 49,331 | 0.93 | **Worse** |
| Its p99, ms | 16.8, 16.8, 17.6 | 18.4, 19.1, 18.0 | 1.10 | **Worse** |
| Its nodes' CPU, µs | 147, 153, 150 | 164, 165, 161 | 1.09 | **Worse** |
| Its clients' CPU, µs | 61.8, 65.4, 63.1 | 69.4, 69.6, 68.1 | 1.10 | **Worse** |
| `payment`, commits a second | 14,051, 14,176, 13,856 | 13,263, 12,960, 13,893 | 0.94 | **Worse** |
| Its p99, ms | 636, 600, 663 | 698, 707, 690 | 1.10 | **Worse** |
| Its nodes' CPU, µs | 803, 802, 815 | 837, 846, 818 | 1.04 | **Worse** |
| `hot-row`, commits a second | 1,271, 1,228, 1,254 | 1,243, 1,286, 1,261 | 1.01 |  |
| Its p99, ms | 214, 233, 227 | 228, 220, 220 | 0.97 |  |
| Sale night, p50, ms | 8.23, 9.70, 8.34 | 9.06, 8.89, 8.92 | 1.07 |  |
| Its p99, ms | 18.0, 17.1, 13.8 | 14.8, 15.0, 15.3 | 0.88 |  |
| Its nodes' CPU, µs | 363, 346, 352 | 348, 350, 351 | 0.99 |  |
| Its hot seats a second | 87.5, 87.3, 59.9 | 60.4, 86.5, 60.3 | 0.69 |  |

On 14 cores every new run is slower than every old one. In `payment` and on 32 cores, the best new run is about level with the old build's worst. The hot sale gives either about 60 or about 87 seats a second in both builds.

The cause was not looked for. Between the two commits, 3e843e3b changed the transport and catching up, which makes it the first suspect. But they were not timed against each other, and the clients' CPU rose as much as the nodes'.

## 9a80dade

No workload of `leasehold bench` publishes, so the baskets come from the example, which has no audit. It detaches and sells 30,000 baskets, 500 at once, three times with publishing and three without. Each figure is the median of those three.

| | 3a43be26 | 9a80dade | Ratio of medians | Outside the old range |
|---|---|---|---|---|
| `checkout` on 32 cores, commits a second | 77,727, 74,926, 78,663 | 74,210, 78,305, 78,641 | 1.01 |  |
| Its p99, ms | 18.1, 12.2, 11.2 | 12.3, 11.2, 11.9 | 0.98 |  |
| Its nodes' CPU, µs | 209, 216, 207 | 219, 209, 206 | 1.00 |  |
| `checkout` on 14 cores, commits a second | 51,176, 49,598, 53,075 | 50,418, 49,736, 49,102 | 0.97 |  |
| Its p99, ms | 17.0, 18.3, 16.4 | 17.5, 18.2, 18.4 | 1.07 |  |
| Its nodes' CPU, µs | 154, 157, 147 | 157, 157, 160 | 1.02 |  |
| Its clients' CPU, µs | 66.7, 66.5, 63.4 | 66.6, 67.2, 67.6 | 1.01 | **Worse** |
| `payment`, commits a second | 14,573, 13,951, 13,580 | 13,291, 13,764, 13,826 | 0.99 |  |
| Its p99, ms | 591, 664, 741 | 694, 680, 680 | 1.02 |  |
| Its nodes' CPU, µs | 787, 820, 832 | 836, 830, 828 | 1.01 |  |
| `hot-row`, commits a second | 1,227, 1,162, 1,295 | 1,267, 1,275, 1,235 | 1.03 |  |
| Its p99, ms | 237, 245, 219 | 225, 218, 225 | 0.95 |  |
| Sale night, p50, ms | 8.79, 9.20, 8.78 | 8.73, 8.26, 8.78 | 0.99 | Better |
| Its p99, ms | 19.3, 16.8, 14.7 | 14.3, 13.3, 14.3 | 0.85 | Better |
| Its nodes' CPU, µs | 360, 345, 349 | 352, 355, 352 | 1.01 |  |
| Its hot seats a second | 82.4, 58.8, 87.6 | 88.1, 88.9, 60.1 | 1.07 | Better |
| Published detach, p50, ms | 17.3, 11.5, 18.1 | 14.8, 11.6, 11.8 | 0.68 |  |
| Its nodes' CPU, µs | 190, 244, 208 | 231, 255, 251 | 1.21 | **Worse** |
| Published sale, p50, ms | 33.2, 26.5, 33.8 | 32.9, 22.5, 22.3 | 0.68 | Better |
| Its nodes' CPU, µs | 243, 287, 258 | 248, 310, 302 | 1.17 | **Worse** |
| Plain detach, p50, ms | 10.2, 10.0, 11.8 | 10.9, 9.8, 10.1 | 0.99 |  |
| Its nodes' CPU, µs | 191, 194, 204 | 194, 186, 200 | 1.00 |  |
| Plain sale, p50, ms | 21.9, 21.3, 27.5 | 33.6, 20.5, 21.9 | 1.00 |  |
| Its nodes' CPU, µs | 291, 290, 275 | 249, 293, 290 | 1.00 |  |

Published baskets took more of the nodes' CPU, and less time. In both builds a batch tends to be either quick and dear (a sale in 22 ms for 300 µs) or slow and cheap (33 ms for 250 µs), and the new build had more quick ones. So these runs neither show nor rule out a cost.

## c0826c55

The method is the same, but the night ran first, and `hot-row` and the baskets were left out. All 48 runs passed their audits, nothing was refused, and no lease was lost.
The hosts were busier: steal was 1 to 34 s in a night, and up to 5 s in a closed loop. The nights with the most steal were the slowest, so their latencies show no gain.

Against 0.5.0:

| | 3a43be26 | c0826c55 | Ratio of medians | Outside the old range |
|---|---|---|---|---|
| Sale night, p50, ms | 11.7, 10.3, 7.9 | 8.1, 9.1, 8.1 | 0.79 |  |
| Its p99, ms | 28.4, 19.1, 13.0 | 12.7, 17.5, 16.0 | 0.84 |  |
| Its nodes' CPU, µs | 348, 342, 357 | 361, 351, 359 | 1.03 | **Worse** |
| Its hot seats a second | 83.3, 86.6, 83.6 | 60.6, 86.9, 84.5 | 1.01 |  |
| `checkout` on 32 cores, commits a second | 74,906, 74,679, 80,886 | 65,694, 72,072, 83,680 | 0.96 | **Worse** |
| Its p99, ms | 11.6, 12.6, 11.4 | 16.4, 12.4, 10.4 | 1.07 |  |
| Its nodes' CPU, µs | 217, 216, 200 | 236, 224, 193 | 1.04 | **Worse** |
| `checkout` on 14 cores, commits a second | 48,470, 43,253, 46,360 | 60,026, 53,547, 71,433 | 1.29 | Better |
| Its p99, ms | 19.1, 20.4, 19.8 | 18.2, 16.5, 14.3 | 0.84 | Better |
| Its nodes' CPU, µs | 160, 182, 169 | 123, 137, 106 | 0.73 | Better |
| `payment`, commits a second | 13,642, 13,184, 14,144 | 11,839, 14,616, 13,175 | 0.97 | **Worse** |
| Its p99, ms | 536, 527, 578 | 751, 669, 721 | 1.35 | **Worse** |
| Its nodes' CPU, µs | 824, 849, 829 | 923, 804, 844 | 1.02 |  |

The gain on 14 cores is probably that of [an earlier change](small-nodes-again.md), which f0fe3d23 already has. The new build's first turn, its worst on 32 cores and in `payment`, had the most steal of any closed loop.
**`payment`'s p99 is worse in every run,** as it was at 354a204a. The cause was not looked for.

Against f0fe3d23, which isolates the last 35 commits:

| | f0fe3d23 | c0826c55 | Ratio of medians | Outside the old range |
|---|---|---|---|---|
| Sale night, p50, ms | 14.0, 8.5, 9.0 | 11.5, 8.6, 7.7 | 0.95 |  |
| Its p99, ms | 26.6, 13.6, 15.6 | 19.4, 15.9, 11.8 | 1.02 |  |
| Its nodes' CPU, µs | 315, 350, 341 | 324, 348, 358 | 1.02 |  |
| Its hot seats a second | 85.6, 85.7, 85.7 | 82.9, 86.3, 87.2 | 1.01 | Better |
| `checkout` on 32 cores, commits a second | 79,279, 80,385, 79,078 | 78,077, 79,405, 82,905 | 1.00 |  |
| Its p99, ms | 11.0, 10.6, 11.1 | 10.8, 11.1, 10.6 | 0.99 |  |
| Its nodes' CPU, µs | 206, 205, 205 | 210, 206, 198 | 1.00 |  |
| `checkout` on 14 cores, commits a second | 54,920, 55,117, 58,444 | 54,074, 59,777, 60,134 | 1.08 | Better |
| Its p99, ms | 16.5, 16.5, 16.0 | 16.7, 15.4, 15.8 | 0.96 | Better |
| Its nodes' CPU, µs | 133, 134, 126 | 135, 124, 122 | 0.93 | Better |
| `payment`, commits a second | 13,896, 13,665, 15,336 | 13,663, 13,497, 14,484 | 0.98 | **Worse** |
| Its p99, ms | 697, 580, 631 | 610, 678, 602 | 0.97 |  |
| Its nodes' CPU, µs | 810, 806, 775 | 826, 829, 795 | 1.02 | **Worse** |

`payment` was slower in all three pairs, by 1 to 6%, and took 2 to 3% more CPU. So those commits may cost it about 2%, though the old build's own runs differ by 12%. Checkouts and the night show no cost.
