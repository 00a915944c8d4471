# Sale nights on one machine, on the way to 0.4.0

Nights as defined, with all their accounts and cuts, of 60 s on an otherwise idle 32-core machine. Every audit passed, and no lease was lost. Times are the checkout's p50 / p99 in ms.

## 0258d29 against e321031

[Earlier figures](earlier-figures.md#one-machine) has the totals. Each turn was e321031 at 30,000 a second, then 0258d29 at 30,000 and at 75,000, with no rest for the disk.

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

## Was that real?

The newer build had always run second. In three more pairs it ran first, and had a p99 of 14.9, 12.3 and 15.7 ms against 12.3, 13.0 and 12.2. They lost 11, 9 and 26 s to the host, against 12, 14 and 9.

I had suspected periodic work, such as expiry or purges. Each second's p99 shows no period, and calm seconds have 10-12 ms in both builds. The slow spans followed stolen time, except in the machine's first night.
So the large gaps were not the build's. One of a millisecond or two is not ruled out, and I found no cause for it.

## The last builds

| Rate | Build | p50 / p99 | Payment's p99 | Seat map's | Host, s | Nodes' CPU, µs | Clients' | |
|---|---|---|---|---|---|---|---|---|
| 30,000 | 4bb7b0a | 9.5 / 24 | 25 | 6 | 24 | 434 | 214 | These six in turn |
| | 2cb246a | 13 / 32 | 34 | 8 | 35 | 351 | 172 | 15 cores idle, where 11 is usual |
| | 4bb7b0a | 37 / 176 | 187 | 72 | 479 | 294 | 199 | |
| | 2cb246a | 18 / 62 | 51 | 11 | 179 | 360 | 179 | 14 idle |
| | 4bb7b0a | 8.7 / 28 | 27 | 6 | 21 | 431 | 215 | |
| | 2cb246a | 9.3 / 26 | 27 | 6 | 32 | 421 | 208 | |
| 50,000 | 4bb7b0a, with the feed paced | 35 / 111 | 115 | 41 | 342 | 225 | 139 | |
| 60,000 | 4bb7b0a | 13 / 21 | 22 | 8 | 12 | 241 | 127 | |
| | 99aaa9d | 14 / 71 | 73 | 16 | 18 | | 119 | A slow disk for the first 15 s, and then 23-34 |
| | | 13 / 51 | 55 | 8 | 11 | | 120 | For the first 20 s, and then 19-34 |
| | | 12 / 19 | 19 | 7 | 3 | | 133 | |
| 75,000 | 7965b82, with the early write in turns | p50 700 | | | 57 | 200 | 129 | [1,591,156 refused](piled-leaders.md) |
| | 7965b82 | p50 481 | | | 2 | 166 | 108 | 1,131,805 refused |
| | 7000d73, with the feed paced | 36 / 139 | 149 | 47 | 132 | | 107 | No leader changed |

No other run refused anything. 2cb246a was timed just before its last rebase. **The aims of 12 ms at 30,000 and a capacity of 75,000 are both missed.**

- **The early write** of [rounds-and-wake-ups.md](rounds-and-wake-ups.md#the-order-of-a-round), in turns of 4 s within one night at 30,000: 7.8 / 14.6 with it, and 7.8 / 13.9 without. Not kept.
- **The scheduler.** Coordinators together wait a core's worth of time for a processor, so I suspected that they queue behind reactors. A trace says no: every kind of thread waits 34-52 µs at the median and 0.25-0.5 ms at p99.
  The front reactors run 97% of the time already at 30,000, so a second front is what I would try next.
- **Rolling upgrades** cost the shards nothing: `shard_cost` takes 0.6% fewer instructions than on 4bb7b0a, with the same allocations and bytes of log. That leaves out Raft and the sockets. A whole node crashed under callgrind on both builds, and I did not find out why.
- **Fifteen minutes** near capacity need more than the 77 GB of disk that I had. At 1,500 a second, with `--memory-mib 128` on four crowded cores, d012b07 passed its audit and lost no lease.
  It refused 7 attempts of the hot sale, at 54 / 366. The bench reported 804 MiB for the three nodes.

### Growing

From 12 shards on three nodes to 24 on six, at 30,000 a second. Nothing was refused, but **the p99 far more than doubled**.

| | Usual p99 | While growing | Splits took | Moves |
|---|---|---|---|---|
| `scripts/grow`, 60 s | 48 | 197 | 14 s | Not done at the end |
| The same steps in a night of 120 s | 24 | 882 | 19 s | 14 of 36 after 90 s. The count stood at 7 for over a minute, for a reason that I did not find |

In the second the one disk took up to 720 MB/s of writes and 560 of reads. Its writes then slowed from 0.2 ms to 2-5 for 15 s, and leaders gave way 58 times for a stalled disk. Six nodes need more than one disk to show what growing costs.

### Beside backups

`scripts/beside`, with backups of 1.3 GB written one after another to a file on the nodes' disk: a p99 of 130 and 123 ms, against 14 and 16. Beside a continuous backup: 13, and 60 in a run that lost 245 s to the host.
