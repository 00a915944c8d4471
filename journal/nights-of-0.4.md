# Sale nights on one machine, on the way to 0.4.0

Nights as defined, with all their accounts and cuts, of 60 s on an otherwise idle 32-core machine. Every audit passed, and no lease was lost. Times are the checkout's p50 / p99 in ms.

## 0258d29 against e321031

[docs/performance.md](../docs/performance.md#one-machine) has the totals. Each turn was e321031 at 30,000 a second, then 0258d29 at 30,000 and at 75,000, with no rest for the disk.

| Run | The worst second's p99 in each 5 s |
|---|---|
| e321031, 30,000 | 26 23 27 37 33 38 34 38 47 66 181 20 |
| | 21 14 14 13 12 14 20 13 15 14 65 117 |
| | 12 13 13 25 32 39 36 38 40 23 780 491 |
| 0258d29, 30,000 | 11 11 118 132 157 95 58 84 23 41 15 11 |
| With 516 s lost to the host | 179 94 96 126 102 90 49 50 49 49 59 46 |
| | 254 155 19 19 16 12 14 20 17 20 22 16 |
| 0258d29, 75,000, the run without refusals | 39 30 29 30 131 1,649 1,404 291 280 32 38 27 |

Seat maps kept a p99 of 5 to 6 in the first and third nights at 30,000, so only writes waited. That fits the disk's slow spells of [store-costs.md](store-costs.md), but syncs were not recorded here.
I had expected about 11 and 50, from nights with a million accounts. Those load far less first, so tuning on them hid this. A released hot seat reached its next buyer in 19-80 ms at p99, against 2,470-2,540.

## Earlier builds

At 30,000 a second, e321031 had 7.9 / 14, 8.5 / 30 and 10 / 81, in turn with 14 / 41, 14 / 37 and 14 / 34 for 0.3.0. The last three rows below are of 6eb14f4.

| `sale-night` | p50 / p99 | Refused | Host, s | CPU, µs | Written, KB |
|---|---|---|---|---|---|
| `--rate 30000`, on 286b5fc, a development build of 0.4.0 | 7.9 / 14, 7.6 / **163**, 7.6 / 17 | None | 18, 11, 13 | 458–460 | |
| The same on 0.3.0, in turn with that | 16 / 70, 14 / 55, 15 / 77 | None | 19, 9, 16 | 360–367 | |
| `--rate 60000 --warm-up 30` | 18 / 59, 23 / **329**, 75 / **396** | 0, **4,853**, **9,189** | 45, 55, 528 | 208–243 | 8.9–9.2 |
| `--rate 60000` | 25 / 64 | None | 112 | 222 | 9.2 |
| `--rate 70000` | p50 29 | **276,880** | 36 | 199 | 8.8 |

## 4b3ac1c

`sale-night --rate 30000 --secs 60`, in turn with e321031: 6.7 / 10.6, 6.8 / 11.1 and 7.4 / 62 ms, against 7.5 / 16, 7.1 / 11.6 and 8.1 / 34. That gain is within the noise.

The failures of scale at full size, one run each, in turn with 0.3.0. None had a violation or a refusal. Figures are the payments that ran beside them.

| | 0.3.0: a second, p99 in ms | 4b3ac1c |
|---|---|---|
| `heartbeats` | 30,341, 17.1, which is 1.10 times the usual | 41,743, 10.7, which is **1.26** times and misses its target |
| `storm` | 33,398, 13.6 | 43,854, 9.2 |
| `zombie` | 37,897, 11.7 | 52,358, 6.9 |

Every case of `handoff` met its target on 4b3ac1c, in 479 s. The run of 0.3.0 passed my limit of 480 s, and has no figures.

## 8ebce12

`sale-night --rate 30000 --secs 60` after the work on bulk loads, ttls, errands and large clusters. In this order. None was refused, and every audit passed.

| Build | p50 / p99 | Seat map's p99 | Host, s | Nodes' CPU, µs | Clients' |
|---|---|---|---|---|---|
| 4b3ac1c | 10.2 / 35 | 8 | 90 | 416 | 198 |
| 8ebce12 | 7.7 / **109** | 40 | 94 | 420 | 206 |
| 4b3ac1c | 7.2 / 15 | 6 | 29 | 436 | 197 |
| 8ebce12 | 11.2 / **95** | 40 | 178 | 387 | 197 |
| 4b3ac1c | 7.0 / 12.1 | 5 | 7 | 444 | 198 |
| 8ebce12 | 6.9 / 13.1 | 5 | 6 | 448 | 199 |

The new build is the worse in every pair. Its two bad runs waited longest for the host, and the one quiet pair is close, so the host is the likelier cause. Three pairs cannot rule out the build.

Three more pairs, with dfbe019: a p99 of 19.6, 23.6 and 15.3 ms against 12.8, 21.6 and 14.5. They waited 5, 57 and 23 s for the host, against 4, 10 and 16, and used the same processor time.
So the new build has been the worse in all six, by 6% to 9% in half of them.
