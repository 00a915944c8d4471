# What the fixes after 0.4.1 cost the sale night

The fixes that brought format 8, and the split of the core crate, were timed together against 0.4.1. Both were built with `cargo build --release --locked`, on a 32-core AMD EPYC virtual machine that ran nothing else.
The two builds took turns, 0.4.1 first, three runs each, with a new seed every time and no run discarded. Each turn ran both nights below. Steal is summed over all cores and over the whole run, with its loading and audit.

`leasehold bench sale-night --rate 60000 --secs 30`, on three nodes and 12 shards, with `--dir` on a file system in memory. That is half the workload's 60 s, so it is no figure for capacity.

| Build | Checkout p50, ms | p99, ms | Nodes' CPU, µs | Clients' | Steal, s |
|---|---|---|---|---|---|
| e618036d (0.4.1) | 9.6, 11.4, 111.9 | 21.7, 24.2, 295.2 | 243, 229, 153 | 143, 136, 113 | 2, 38, 555 |
| 44b41a37 | 10.1, 20.8, 192.8 | 16.2, 43.0, 518.9 | 232, 205, 152 | 147, 123, 113 | 7, 171, 554 |

No run refused a transaction, lost a lease or failed its audit. The host grew busier with every turn, which counts against the build that ran second. As steal rises, latency rises and CPU for each transaction falls, in both builds.
Only the first pair had a quiet host. There the p50 is 5% higher and the p99 25% lower, and the nodes take 4% less CPU and the clients 3% more. One pair cannot tell that from noise.
The median p50 rose from 11.4 to 20.8 ms, but that run had over four times the steal. The third pair was outside the benchmark's limits. It had equal steal and equal CPU, and the new build's latency was 1.7 times the old one's, so a cost on a starved machine is neither shown nor ruled out.

Then a sale night beside a slow node and a lost zone. Six nodes in three zones have four cores each, TLS, 12 shards and their data in memory. Forty coordinators bring 30,000 a second for 36 s, or 1,080,000 in all, on 3,000,000 accounts.
From second 8, one node runs for 6 ms in every 20. Another zone, which leads the meta group, is paused from second 12 to 28. Latencies are the medians of each second's figure: "before" over seconds 1 to 8, and "during" over 17 to 28. "None" means that refusals left no figure.

| Build | Refused | p50 during, ms | p99 during | p50 before | p99 before | Steal, s |
|---|---|---|---|---|---|---|
| e618036d (0.4.1) | 186,190, 178,328, 405,259 | 147, 124, none | none, 3,373, none | 9, 13, 17 | 14, 21, 25 | 0, 3, 25 |
| 44b41a37 | 48,515, 422,073, 225,362 | 61, none, 1,400 | 166, none, none | 13, 12, 31 | 22, 20, 52 | 1, 94, 96 |

No run failed its audit. 0.4.1 refused 17 to 38%, and the new build 4 to 39%, with far more steal in its two worse runs. The ranges overlap, so neither a cost nor a gain shows, and both builds still refuse under these two faults together.

Those six nodes were not timed in a night without faults, and nothing was timed on a disk.
