# What the fixes after 0.4.0 cost the sale night

`leasehold bench sale-night --rate 30000`, for 60 s, with release builds on a 32-core AMD EPYC virtual machine that ran nothing else. The two builds took turns, three runs each.

| Build | Checkout p50, ms | p99, ms | Nodes' CPU, µs | Clients' | Waiting for the host, s |
|---|---|---|---|---|---|
| c5f087bb (0.4.0) | 8.0, 31.4, 8.9 | 14.8, 71.7, 17.9 | 454, 339, 438 | 221, 218, 220 | 11, 349, 24 |
| ffc6b38c | 8.3, 9.4, 8.3 | 14.1, 18.7, 24.9 | 437, 426, 416 | 218, 215, 187 | 26, 42, 9 |

No run refused a transaction, lost a lease or failed its audit. No cost shows above the noise. The second run of 0.4.0 had a busy host.

A later fix to the count of a hold's memory was not timed. Nor were the Python and TypeScript clients, which now copy their arguments.
A `take` followed by an unlocked write takes one more round at its commit.
