# A slow node and a lost zone, against 0.4.1

a9bd8fa1 was timed against 0.4.1 (e618036d). Both were built with `cargo build --release --locked`, on a 32-core AMD EPYC virtual machine that ran nothing else.
The builds took turns, 0.4.1 first, three runs each, with a new seed every time and no run discarded. Each turn ran the three nights below, except that time ran out before a9bd8fa1's third night with only the slow node.
Every night kept its data in memory, and none had a violation. Steal, summed over all cores and a whole turn, was 19, 41 and 8 s for 0.4.1, and 9, 6 and 6 s for a9bd8fa1. That favours the new build.

## With faults

Six nodes in three zones have four cores each, TLS and 12 shards. Forty coordinators bring 30,000 a second for 36 s, on 3,000,000 accounts.
From second 8, one node runs for 6 ms in every 20. In "both", another zone, which leads the meta group, is also paused from second 12 to 28.

Latencies are of checkouts, in ms. "Before" and "during" are the medians of each second's figure, over seconds 1 to 8 and 17 to 28, so **"during" omits the onset of the faults**. "Whole" includes it. "None" means that refusals left no figure.
CPU is the user and system time of nodes and clients together, with the loading and the audit, so it gives no cost for each transaction.

| Faults | Build | Refused | Whole p50 / p99 | Before | During | Slowest | Changes of leader | CPU, s |
|---|---|---|---|---|---|---|---|---|
| Both | 0.4.1 | 506,700 | none | 16 / 35 | none | none | 17 | 601 |
| | | 284,274 | 155 / none | 12 / 19 | none | none | 17 | 530 |
| | | 248,917 | 65 / none | 13 / 20 | none | none | 16 | 536 |
| | a9bd8fa1 | 0 | 18 / 340 | 8 / 12 | 27 / 62 | 1,066 | 13 | 722 |
| | | 0 | 17 / 268 | 8 / 15 | 25 / 62 | 824 | 13 | 687 |
| | | 0 | 22 / 348 | 9 / 14 | 30 / 75 | 1,283 | 13 | 714 |
| Slow node | 0.4.1 | 148 | 14 / 986 | 11 / 19 | 14 / 27 | none | 2 | 624 |
| | | 70 | 13 / 879 | 11 / 17 | 13 / 28 | none | 2 | 620 |
| | | 291 | 13 / 1,234 | 13 / 20 | 13 / 22 | none | 2 | 622 |
| | a9bd8fa1 | 0 | 9 / 153 | 8 / 12 | 9 / 14 | 628 | 2 | 798 |
| | | 0 | 9 / 178 | 8 / 11 | 9 / 15 | 787 | 2 | 787 |

The new build refused nobody, but its p99 over the whole night misses 100 ms in every run. With the slow node alone, where both builds commit as much, it takes 27% more CPU.

## Without faults

`leasehold bench sale-night --rate 60000 --secs 25 --json --keep --dir DIR`, with `DIR` under `/dev/shm`, on three nodes and 12 shards. That is under half the workload's 60 s, so it is no figure for capacity.

| Build | Checkout p50, ms | p99 | Slowest | Nodes' CPU for each transaction, µs | Clients' |
|---|---|---|---|---|---|
| 0.4.1 | 10.8, 11.5, 10.0 | 22.4, 20.5, 15.9 | 57, 45, 32 | 244, 224, 229 | 139, 133, 145 |
| a9bd8fa1 | 9.2, 9.0, 9.1 | 14.5, 14.0, 14.2 | 36, 59, 28 | 245, 245, 243 | 139, 140, 139 |

No run refused a transaction. Each logged four changes of leader, counted from the cluster's start. In the last pair, whose steal was about equal, the p99 is 11% lower and the nodes take 6% more CPU.

## An earlier build

a739e802 also took turns with 0.4.1 on the six nodes, three runs each.

- It refused nobody in any night. 0.4.1 refused 67,000 to 470,000 under both faults.
- Under both faults, its p99 "during" was 56 to 65 ms, which omits the onset, and its slowest checkout took 1.0 to 1.3 s.
- With the slow node alone, its slowest checkout took 0.75 to 1.05 s.
- Without faults, no leader changed.
- It took 30% more CPU.

A build before it [refused 3,542](one-ranking.md) in one run of three.
