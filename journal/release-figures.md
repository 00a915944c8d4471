# The figures of 0.3.0 on one machine

Every run is here, the bad ones too. They are of 6eb14f4 unless they name another commit. The final code, e4e8e42, differs from it in elections, in retries to the meta group, and in how the benchmark cuts coordinators off.
0.2.0 is 8952d13. [night-tail.md](night-tail.md) explains the misses.

The machines are 32-core AMD EPYC virtual machines with one disk, which ran nothing else. Their hosts have other tenants. "Host" is the processor time for which
the machine waited during a run, loading and audit included. Three nodes with 12 shards and the driver share the machine, with real fsync and a new cluster each run.
Times are the checkout's p50 / p99 in ms. CPU and bytes are all three nodes', for each transaction. No run lost a lease or had a violation, except [the full shard's](#a-full-shard).

## Sale nights

`scripts/night-costs -- FLAGS`: 60 s with the hot sale, the cuts and the audit. A and B are machines, and the number is the run's place on it.

| Flags | Run | Host, s | p50 / p99 | Refused | CPU, µs | KB | Largest node, MiB | p99 of each 5 s |
|---|---|---|---|---|---|---|---|---|
| `--rate 60000 --warm-up 30` | A2 | 45 | 17.9 / 59 | 0 | 243 | 9.2 | 1,600 | 75 77 55 42 43 37 45 40 50 40 34 |
| | A6 | 55 | 22.5 / **329** | **4,853** | 230 | 9.1 | 1,613 | 55 99 162 73 92 209 215 84 94 313 515 |
| | B1 | 528 | 75 / **396** | **9,189** | 208 | 8.9 | 1,636 | 352 541 649 267 247 152 197 123 x 389 141 |
| `--rate 60000` | A4 | 112 | 25.4 / 64 | 0 | 222 | 9.2 | 1,352 | 73 69 63 55 64 48 66 68 69 43 41 |
| `--rate 70000` | B4 | 36 | 29 / x | **276,880** | 199 | 8.8 | 1,845 | 409 2,107 x x x x 548 38 52 54 44 |
| `--rate 30000` | A1 | 51 | 9.0 / **192** | 0 | 422 | 9.4 | 875 | 25 26 20 21 22 29 24 259 328 37 15 |
| | A7 | 8 | 6.5 / 11.4 | 0 | 455 | 9.4 | 902 | 12 10 11 10 10 11 14 13 12 10 10 |
| | B2 | 32 | 7.0 / 13.7 | 0 | 451 | 9.4 | 907 | 14 15 22 12 10 20 12 12 12 11 10 |
| 0.2.0, by `scripts/measure sale-night --rate 30000` | B3 | 66 | 10.2 / 53 | 0 | 430 | | | From 14 to 151 in single seconds |

"x" is a p99 that is a refusal. **No run at 60,000 met its target** of 30 ms, or 50 with the default warm-up, and two of the four refused some work. None had a steady host, but A6 refused
with little more lost to it than A2. Its cause was not recorded. At 30,000 the bytes meet their target of 9.5 KB, and the p99 misses its 10 ms.

The capacity, which needs a p99 of 50 ms, is thus shown only at 30,000, in two runs of three. No rate between that and 60,000 was run. At 70,000 the last 20 s had a p99 of 38-54 ms, after 35 bad ones that followed the loading.

Run A3 was of 0.2.0 at 30,000, and refused 274,685. It is no fair baseline: the script passes `--cores 11`, which gives 0.2.0 one reactor where its own `bench` has more.

## Beside PostgreSQL

Machine A, three rounds of all systems in turn, with servers and driver on 14 cores (`taskset -c 14-27`). The host took under a second in all. PostgreSQL is set up and driven as in
[race.md](race.md#method). Leasehold's runs are `scripts/measure WORKLOAD --clients N`, with `--coordinators 2` for the first two. They measure 6, 5 and 3 s, after 2, 2 and 1.

| Workload | System (clients) | Commits/s | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| `checkout` | PostgreSQL (128) | 13,477, 13,891, 15,108 | 8.3, 8.1, 7.4 | 19.2, 18.4, 17.3 | 692, 688, 627 |
| | 0.3.0 (640) | 52,265, 61,563, 49,915 | 11.4, 9.5, 12.0 | 18.1, 17.6, 19.4 | 139, 122, 147 |
| `payment` | PostgreSQL (48) | 14,752, 14,597, 15,285 | 2.7, 2.8, 2.6 | 16.2, 15.3, 14.7 | 529, 535, 517 |
| | 0.3.0 (64) | 16,546, 16,781, 15,490 | 3.4, 3.3, 3.6 | 23.0, 22.1, 24.2 | 391, 379, 413 |
| | 0.2.0 (64) | 17,333, 17,599, 16,532 | 3.2, 3.2, 3.3 | 20.1, 19.3, 24.0 | 369, 366, 394 |
| `hot-row` | PostgreSQL, advisory (256) | 745, 723, 793 | 347, 358, 324 | 369, 381, 341 | 1,248, 1,295, 1,173 |
| | 0.3.0 (256) | 1,468, 1,578, 1,336 | 175, 161, 193 | 190, 185, 205 | 1,551, 1,496, 1,649 |
| | 0.2.0 (256) | 1,522, 1,764, 1,554 | 168, 146, 164 | 183, 156, 176 | 1,516, 1,470, 1,480 |

By medians, `checkout` does 3.8 times PostgreSQL's rate at about its p99, `payment` 1.1 and `hot-row` 2.0. The aim for `checkout` was 5.
**`payment` and `hot-row` are slower than in 0.2.0**, in every round: by 5% and 6% at the median. They were meant to be no slower.

## Beside other work

`SECS=15 scripts/beside CASES --rate 30000 --accounts 1000000`, without cuts, in this order. The host's time was not taken for each case, and the two plain runs show how much it varied.

| Case | A: host 166 s | B, with `SECS=12`: host 37 s | |
|---|---|---|---|
| Plain | 6.1 / 12.4 | 7.3 / 19.1 | |
| Full backups, one after another | 11.6 / **113** | 12.5 / **109** | 23 and 20 of about 900 MB, each deleted at once |
| A consumer of the whole feed | 15.2 / 31.7 | | Its delay had a median of 46 ms and a p99 of 96 |
| `--counter add` | 25.2 / 44.1 | | |
| Plain | 12.0 / 24.3 | 7.7 / 15.5 | |

None was refused. **The backup still misses** its 1.2 times by far, though it had 215 ms before it was written behind. The consumer and the counter have 1.3 and 1.8 times the later plain run's p99, on a host too
unsteady to judge them by.

## Overload

`scripts/overload 0-2 3-15 80000 22`, on B, whose host took 0.05 s. The burst committed 28,548 a second after its first 2 s. Refusals took 225-790 ms at p99, and checkouts that were admitted
during the burst 330-400 when they ended after it. Those that began 1 s after it had a p99 of 24 ms. The largest node took 689 MiB.

## Handoffs, storms and heartbeats

One run each of e4e8e42, on another machine. Leases are 5 s, and no handoff was late.

| Command | Host, s | Result |
|---|---|---|
| `leasehold bench handoff --case cut-holder,seat,deadlock` | 0.02 | A lost holder's row was free after at most 5.02 s. The last of 3,000 waiters heard of a sale after 21 ms. Deadlocks were broken in 0.45 ms on one shard, and 1.4 across shards |
| `leasehold bench storm` | 9 | 20,000 locks were free after 5.06 s with one transaction, and 5.09 with 5,000. Bystanders' p99 was 12.2 ms, or 0.87 times the usual |
| `scripts/heartbeats 0-25 26-31 --warm-up 10 --secs 15` | 8 | Beside 150,000 open transactions, bystanders kept 96% of their rate. Their p99 was 15.1 ms against 11.7: **1.29 times, where the aim is 1.2**. That is one short round, and rounds vary |

## A full shard

`scripts/full-shard --kills 0 --memory-mib 4096` on 9821f4f, which has the same store, on another machine, whose host took under a second. One replica takes 2,500 a second.
The full shard had no memory limit. Its files were dropped from the page cache every second instead, and the host may cache the disk.

| | p50 / p99 / p99.9 | The median second's p99, in each 30 s | Refused | Peak memory, MiB |
|---|---|---|---|---|
| 0.27 GB, all cached, 20 s | 2.2 / 3.5 / 6.4 | 3.4 | 0 | 747 |
| 33 GB, `--secs 120 --copy-at 60` | 2.8 / 5.7 / 9.0 | 5.1 and 4.7, then 6.1 and 6.1 during the copy | 0 | 3,680 |

That is 1.6 times the small shard's p99, and 1.8 by medians during the copy. The aim was 1.5. Loading took 197 s and the audit 64. The copy ran at 50 MB/s and did not finish within the run.
This run, unlike the others, reported three violations. [A defect of the benchmark](full-size.md) gives the same three on a small shard. The full size was not run again after its fix.

## Not measured

- `bench handoff` with all its cases on a quiet machine, where it was stopped after 420 s. On a busy one e4e8e42 took 482 s, with no violation. A dead holder's row was free after at most 5.80 s while leaders failed.
- Ten minutes at 30,000. [value-files.md](value-files.md#ten-minutes-with-collection) has a development build's.
- Memory under bulk reads on three nodes. The nights' peaks were read before their audits. The full shard's includes its audit of 33 GB, and stayed within `--memory-mib`.
