# What the fixes after 0.4.0 cost the sale night

`leasehold bench sale-night --rate 30000`, for 60 s, with release builds on a 32-core AMD EPYC virtual machine that ran nothing else. The two builds took turns, three runs each.

| Build | Checkout p50, ms | p99, ms | Nodes' CPU, µs | Clients' | Waiting for the host, s |
|---|---|---|---|---|---|
| c5f087bb (0.4.0) | 8.0, 31.4, 8.9 | 14.8, 71.7, 17.9 | 454, 339, 438 | 221, 218, 220 | 11, 349, 24 |
| ffc6b38c | 8.3, 9.4, 8.3 | 14.1, 18.7, 24.9 | 437, 426, 416 | 218, 215, 187 | 26, 42, 9 |

No run refused a transaction, lost a lease or failed its audit. No cost shows above the noise. The second run of 0.4.0 had a busy host.

After the fixes to splits, prelocks and elections, the same comparison kept the payments' latencies and not the checkouts':

| Build | Payment p50, ms | p99, ms | Nodes' CPU, µs | Clients' | Waiting for the host, s |
|---|---|---|---|---|---|
| c5f087bb (0.4.0) | 7.8, 8.6, 8.0 | 21.5, 22.5, 22.4 | 443, 418, 425 | 202, 195, 196 | 19, 69, 33 |
| 1bc78426 | 10.3, 10.6, 7.4 | 22.7, 304.9, 17.5 | 405, 404, 440 | 200, 188, 204 | 89, 86, 23 |

Again no run refused a transaction, lost a lease or failed its audit, and CPU is unchanged. The median p50 rose from 8.0 to 10.3 ms. Both slow runs had the busiest host, so a cost is neither shown nor ruled out.
The run with a p99 of 305 ms was outside the benchmark's limits, and is not explained.

The gateway, which now reads the clock twice for each step, was not timed. Nor were the Python and TypeScript clients, which now copy their arguments.
A `take` followed by an unlocked write takes one more round at its commit.

After the fixes to runtimes' hangs, full disks and large commits:

| Build | Checkout p50, ms | p99, ms | Nodes' CPU, µs | Clients' | Waiting for the host, s |
|---|---|---|---|---|---|
| c5f087bb (0.4.0) | 7.0, 9.0, 19.4 | 12.9, 17.6, 41.8 | 456, 408, 310 | 199, 193, 142 | 9, 96, 270 |
| 29cd86e6 | 6.9, 16.1, 15.0 | 10.9, 31.7, 25.6 | 450, 334, 342 | 206, 152, 146 | 9, 281, 237 |

No run refused a transaction, lost a lease or failed its audit. Latency follows the host's load in both builds. Only the first pair had a quiet host, and there the latency is equal and the clients take 3% more CPU.
The later changes to admission and to holds' saved reads were not timed.

The release's code:

| Build | Checkout p50, ms | p99, ms | Refused | Nodes' CPU, µs | Clients' | Waiting for the host, s |
|---|---|---|---|---|---|---|
| c5f087bb (0.4.0) | 7.3, 118.1, 12.3 | 50, none, none | 0, 41,737, 21,356 | 436, 266, 377 | 188, 171, 178 | 3, 1,217, 94 |
| 675beecd | 8.9, 7.6, 7.7 | 53, 613, none | 0, 0, 77,585 | 420, 421, 422 | 199, 192, 191 | 226, 80, 24 |

No run lost a lease or failed its audit. The host was busy, and both builds refused transactions, so these runs neither show a cost in latency nor rule one out. The last run's refusals came with little waiting for the host, and are not explained.
Against the one quiet run of 0.4.0, the nodes take 3% less CPU and the clients 2 to 6% more.

`bench heartbeats` had a `rate_ratio` of 0.86, 0.86 and 1.01 on 0.4.0, and of 1.09, 0.76 and 0.98 on 2dd8dedc, with no lost lease. `bench handoff` on 675beecd had no violation, and freed a dead holder's rows within 5.56 s.
