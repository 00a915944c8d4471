# Winning back a small node's fifth

**The problem.** On 14 cores, which gives each of three nodes two reactors, 0.5.0 did a fifth fewer checkouts than 0.4.1, and a tenth fewer payments.

**The result.** Checkouts are about level with 0.4.1 again: 0.98 of its mean in one series of six, and 1.01 of its median in the last of three, where two of the pairs were worse.
**Payments are still 4-5% short.** A node of four cores has one reactor, and no gain was measured for it.

## Method

Each table had a fresh virtual machine with 32 AMD EPYC cores and one disk, so compare only within one. Plain release builds took turns, and no run was discarded. Every audit passed, and nothing was refused.
Cells are commits a second. One build's runs differ by up to 25%, so a gain of a few percent shows only in pairs.

```sh
taskset -c 0-13 leasehold bench checkout --clients 640 --secs 6 --warm-up 1
taskset -c 0-13 leasehold bench payment --clients 60 --secs 6 --warm-up 1
```

## The cause

The variants are 194d7cdf with [`socket-knobs.patch`](patches/socket-knobs.patch). Processor time is all nodes' for each checkout.

| | `checkout` | µs |
|---|---|---|
| 0.4.1 | 65,046, 60,438, 58,031 | 114-127 |
| 90367fac, before the sockets left the reactors | 63,618, 61,147, 61,680 | 117-121 |
| 9648d5ff, soon after | 53,907, 60,393, 52,907 | 117-133 |
| 194d7cdf | 50,118, 48,740, 50,680 | 154-161 |
| Without I/O threads | 56,176, 54,396, 51,878 | 124-136 |
| Without their lookups | 54,437, 58,708, 54,676 | 127-141 |
| Without pacing | 53,144, 53,840, 55,968 | 151-160 |
| With a third reactor, for the sockets and the meta group | 55,587, 51,050, 55,131 | 155-169 |
| With one reactor | 42,757, 44,724, 43,087 | 117-122 |

Half of the loss came when calls for the second reactor began to pass through the first. The other half came with the I/O threads. They took 33 µs for each checkout, and the reactors still needed as long as in 0.4.1, where they also served the sockets.

The first guess was wake-ups. But the two reactors together got a core only 0.13 times for each checkout. So we take it that the cost is in the cache lines that move between cores. The machine has no counters that could show it.

Calls themselves have not grown dearer. On six cores, with one reactor and 1,500 clients, 0.4.1 did 50,300, 40,666 and 43,583, and 0.5.0 did 45,399, 42,052 and 44,971.

## What was kept

1. **A connection to each reactor** (ea5388d9). A node with two reactors gives each a set of sockets, and its hello asks a client to spread its calls over both. Past 64 connections it stops asking, and only then may it use I/O threads. Heartbeats keep one connection. A client of 0.5.0 ignores the request, and is served as before.
2. **Gauges.** In each round a reactor read numbers that the other had just written: its mailbox's size, its buffers' size, and the node's identity behind a lock. Each now has its own cache line, and is written only when it changes.
3. **A verdict rides only with a call on its own connection.** It had left with any call to its node, and so often in a packet of its own.
4. **A shard counts its publishers,** and looks for published rows only if it has any. This was not timed alone: it is worth under 1%.

The first alone took checkouts from 0.83 of 0.4.1's to 0.90, and payments from 0.85 to 0.92, in different series. The others in turn, in a random order:

| | 0.4.1 | With 1 and 4 | And 2 | And 3 |
|---|---|---|---|---|
| `checkout` | 61,367, 58,607, 57,532, 67,717, 59,956, 59,070 | 60,209, 55,752, 52,241, 63,829, 52,138, 51,416 | 61,760, 63,495, 52,746, 67,348, 54,505, 53,776 | 63,007, 65,150, 53,161, 65,698, 55,292, 55,442 |
| Its mean | 60,700 | 55,900 | 58,900 | 59,600 |
| Packets for each | 3.3-3.6 | 3.6-3.8 | 3.6-3.7 | 3.3-3.5 |
| `payment` | 14,656, 13,801, 13,750, 14,082, 14,848, 13,608 | 13,864, 12,804, 14,390, 13,364, 13,578, 13,206 | 13,560, 13,700, 14,205, 13,460, 13,651, 13,252 | 13,436, 13,522, 14,069, 13,636, 13,224, 13,191 |
| Its mean | 14,120 | 13,530 | 13,640 | 13,510 |
| Packets for each | 13.3-13.7 | 14.2-14.5 | 14.0-14.6 | 13.5-13.7 |

The gauges won all six pairs of checkouts, by 5%. The third change won five, by 1%, and saves 5% of the packets. Neither helps payments.

## What lost

| Without a connection to each reactor | `checkout` | `payment` |
|---|---|---|
| 0.4.1 | 74,561, 63,886, 60,589 | 14,886, 14,756, 14,299 |
| 194d7cdf | | 12,362, 12,880, 12,613 |
| I/O threads with no lookups, and reactors that are not paced | 54,078, 56,020, 51,284 | |
| The second reactor writes its own replies | 52,932, 52,457, 52,535 | 13,082, 12,974, 12,606 |
| Each reactor has half of the sockets | 56,408, 55,978, 53,241 | |
| Both of those | 58,082, 55,156, 53,494 | 13,114, 12,827, 12,903 |

| With 1, 2 and 4 | `checkout` | `payment` |
|---|---|---|
| 0.4.1 | 58,586, 68,270, 57,388 | 14,265, 13,745, 14,010 |
| As it is | 60,450, 64,073, 63,839 | 13,334, 13,016, 13,179 |
| Syncs at least 0.6 ms apart | 56,786, 63,536, 60,902 | |
| Entries overlap by 0 ms (0.5 for payments), in place of 1.5 | 54,983, 50,916, 56,739 | 12,843, 13,106, 12,946 |
| By 4 ms | 62,867, 69,034, 57,515 | |
| Busy reactors poll for 50 µs | | 15,590, 13,176, 13,436 |

| | `checkout` | `payment` |
|---|---|---|
| Before d5776ef5 | 59,791, 54,747, 56,542, 58,976 | 13,237, 13,128, 13,782, 13,531 |
| d5776ef5, with no empty appends under load | 53,944, 50,184, 59,426, 52,955 | 13,304, 13,373, 13,649, 13,637 |
| A later build, with all four changes | 59,926, 58,452, 58,866, 59,526 | 13,939, 13,116, 14,120, 13,284 |
| And [a look at the marker's file only every 5 ms](patches/rare-marker-looks.patch) | 58,455, 57,426, 58,869, 54,594 | 14,684, 14,088, 13,675, 14,215 |

So the empty appends were not what [the earlier fixes cost](cost-of-the-fixes.md), and that cause is still unknown. Checkouts were slower without them in three pairs of four.
The last row gains payments 4% and costs checkouts 3%, and both are within the noise. It deserves a longer series.

## The last comparison

The build is afa28aeb. The host took processor time during the first turn, and during 0.4.1's third on 32 cores. The night is `sale-night --rate 8000 --coordinators 400 --accounts 500000 --secs 8 --no-cuts`.
PostgreSQL is [set up as before](race.md#method), with 128 clients for checkouts and 48 for payments.

| | 0.4.1 | 0.5.0 | afa28aeb | PostgreSQL |
|---|---|---|---|---|
| `checkout` | 60,231, 75,339, 59,320 | 41,706, 53,135, 48,743 | 43,715, 67,556, 60,897 | 13,960, 15,523, 14,306 |
| Its nodes' µs | 122, 100, 124 | 175, 145, 162 | 158, 110, 121 | 670, 605, 655 |
| `payment` | 13,906, 14,752, 13,579 | 12,171, 12,928, 12,538 | 11,358, 13,340, 13,207 | 14,840, 16,206, 14,751 |
| `hot-row`, for 4 s | 1,339, 1,284, 1,216 | 1,318, 1,293, 1,264 | 1,293, 1,290, 1,121 | |
| `checkout` on 32 cores | 73,192, 79,508, 62,542 | 54,603, 82,771, 73,491 | 66,239, 82,760, 77,605 | |
| The night on 14 cores, p50 / p99 in ms | 31 / 127, 18 / 50, 16 / 41 | 33 / 96, 15 / 35, 17 / 43 | 26 / 99, 17 / 45, 18 / 44 | |
| Its nodes' µs | 497, 575, 582 | 577, 639, 639 | 600, 644, 643 | |

## What stands in the way

A payment costs 13.5 packets, and its reactors are over 90% busy with very short rounds. So it pays for whatever a round costs. Since 0.4.1 a round with clients' input makes a second `epoll_wait`, which is the next suspect.
With 400 coordinators the I/O threads are in use, and the nodes still take 12% more processor time than 0.4.1's.
