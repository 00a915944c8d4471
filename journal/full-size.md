# A shard larger than memory

The target: one 33 GB replica in 4 GiB of memory, 2,500 transactions a second, p99 within 50 ms, no lease
lost, and a restart within 10 s.

The earlier runs had no memory cap. Instead a loop dropped every table from the page cache once a second
(`posix_fadvise`), and I read the node's peak resident size. That leaves less cache than 4 GiB would, but it
does not exercise the kernel's reclaim. The disk is virtual, and its host may cache too.

## Cold reads blocked the loop

I had assumed that a disk read of 100 us or so for each transaction would fit on the event loop. A rehearsal
with 6 GB said otherwise: the loop fell behind, and admission refused transactions. One thread cannot have
more than one read in flight, and a node with several leaders would be several times worse.

| Option | Verdict |
|---|---|
| Make `Rows::get` able to answer "not yet" | Every path of the shard would have to be restartable. Not built. |
| Non-blocking reads (`RWF_NOWAIT`), and retry the call | The table library does its own reads. Not built. |
| Read a call's rows on another thread first, then deliver it unchanged | Built (e6973c7). To the protocol it is only a late message. |

A hop between threads costs about as much as a transaction's logic, so it must be off while rows are in
memory. Timing the reads would mistake a preempted thread for a slow disk. The kernel's count of the blocks
that each thread has read from a device does not.

`bench sale-night --rate 2500 --accounts 3000000 --hot-buyers 0 --no-cuts --loaded --secs 20`, one node, one
shard, 6 GB, on 14 reserved cores with a disk shared with other work, alternately:

| | Before | With read-ahead |
|---|---|---|
| p50, ms | 41.0, 27.3, 18.8 | 4.6, 4.7, 5.1 |
| p99, ms | refusals in each run | 23.2, 15.8, 48.4 |
| Refused | 3,180, 2,626, 2,127 | 0 |

## 33 GB

68717cb on an otherwise idle 32-core EPYC machine: one node, one shard of one replica, `--memory-mib 1024`.
`bench sale-night --rate 2500 --accounts 8000000 --hot-buyers 0 --cold-gb 26.5` loaded 33.4 GB in 311 s through
ordinary transactions. Each later run (`--loaded --secs 90`, with its cuts) followed a SIGKILL and a start with
the page cache emptied.

| | Right after loading, cache left alone, 15 s | Evicted, 90 s | Evicted, 90 s |
|---|---|---|---|
| Start to first read, s | | 1.0 | 0.8 |
| Checkout p50, ms | 2.6 | 2.7 | 2.8 |
| p99 | 14.4 | 4.6 | 7.6 |
| p99.9 | 22.8 | 6.9 | 48.4 |
| Refused, leases lost, violations | 0 | 0 | 0 |
| Peak resident size, GB | 1.3 | 1.4 | 1.4 |

What this does not show: the past orders have ascending keys and are never read, so merges reuse their tables,
and only the 4.3 GB of accounts are read at random. The 90 s runs saw only the smaller tiers merge. A merge of all
33 GB of randomly keyed rows under load is unmeasured.

A restart replays up to `--checkpoint-kib` of log for each replica. A node with 12 shards and 433 MB of log
scanned it in 0.7 s, but served only after 7.1 s, on a badly overloaded machine. With many replicas on a node,
replay and not the size of the data decides the restart time.

## 33 GB that are all read, with merges

`scripts/full-shard --secs 1260 --history 5m` on 7ca2f94: 60 million accounts, all read at random, with the tables evicted every
second. One run, on 10 cores of a machine at a load of 20-57 whose disk others used too.

| | |
|---|---|
| Loading; the audit | 588 s; 145 s |
| Checkout p50, p99, p99.9 | 4.1, 31.9, 58.6 ms |
| Refused, leases lost, violations | 0 |
| Peak resident size | 1,197 MiB |
| Start to first read, after a SIGKILL | 1.3 s |

| Seconds | Loaded tables rewritten | Written, MB/s | Worst second's p99 in each 30 s |
|---|---|---|---|
| 0-330 | 8.3 GB | 29-51 | 16-96 ms, median 56 |
| 330-1,260 | None | 12-41 | 12-172 ms, median 24 |

So the target holds over the run, and single seconds pass it, more often while a large merge runs. The worst came without one, and
may be the machine's.

The run was meant to show a merge of everything, and did not. The script then wrote 40% of the accounts twice, so that one would fall due
when the history window had passed. I blamed a load that outlasted the window, and that was wrong. With a longer window on dc63dbc no
merge came either, and I stopped that run after 900 s. Its manifest showed why: the loading's own merges had reached the oldest run, and put
the first versions in tables of their own, which expired whole. Nothing was left to free.

## A merge of all 33 GB, in 4 GiB

The script now deletes 100,000 absent rows and scans over them until the store merges all its runs, which works at any size. The
node is in a memory cgroup of 4 GiB, page cache included, from its first write. The cgroup stayed full, so this does exercise reclaim.
The host of the virtual disk may still cache.

`scripts/full-shard --dir D --cgroup G` on 349505f, one run. The node and the generator shared 8 cores of a machine at a load of 11-48, whose other 24 were
busy. The history window is 60 s.

| | |
|---|---|
| Loading 32.4 GB; the audit | 177 s; 97 s |
| Checkout p50, p99, p99.9 over 1,500 s | 2.5, 20.1, 34.6 ms |
| Seconds whose p99 passed 50 ms; the worst | 10; 68 ms |
| Refused, leases lost, violations | 0 |
| Peak resident size | 1,175 MiB |
| Start to first read, after three SIGKILLs under load, with an empty page cache | 0.7, 1.1, 0.9 s |
| Violations in the audit after those | 0 |

| Seconds | Loaded tables rewritten | Written, MB/s | Node's cores | Worst second's p99 in each 30 s |
|---|---|---|---|---|
| 0-90 | None | 13-20 | 1.2-1.5 | 33-62 ms, beside a build |
| 90-1,110 | All | 50-56, after the first 30 s | 1.5-2.0 | 6-68 ms, median 11 |
| 1,110-1,500 | | 17-41 | 1.5-1.7 | 4-47 ms, median 16 |

So the usual tail is no worse during the merge. Three of the four periods with a second above 50 ms fell in it, but it also took two thirds
of the run. It needed next to no spare disk: the stores grew from 32.8 to 35.4 GB with the night's orders.
The three kills cost 6,591 open transactions their leases, as [P5](../docs/promises.md) allows when a shard's only replica restarts.

A later run without the merge, on a busier machine, was worse: a p99 of 27.9 ms, and 18 of 1,200 seconds above 50 ms.
[state-engine.md](state-engine.md#against-rocksdb-on-a-full-shard) has it beside the same run on RocksDB.

## Three violations during a copy

`scripts/full-shard --kills 0 --memory-mib 4096 --secs 120 --copy-at 60` on 9821f4f ended with three violations, whose texts the script
did not yet print. The first guess was a wrong answer: that the audit had settled a killed coordinator's commit after its verdict was
collected, and found an order, seats and a balance too many. That was wrong, and the store was not at fault.

A run with 5 GB gave the texts: a coordinator that was cut off kept its locks for 13 s, and then committed. The benchmark cuts a
coordinator off at proxies, one for each node that there was when it started. The copy adds a node. The coordinator reached that one
directly, and any replica passes heartbeats on. So it was alive, and rightly kept its locks.

On one node with 20,000 accounts, `add-node` during a night gave exactly three violations, with or without a drain: one for each of two cuts,
and one for their commits. The 33 GB run also had two such cuts after its `add-node`. It was not repeated.

| Option | Verdict |
|---|---|
| Excuse a cut after a node has joined | It would hide a late handoff during a rebuild. |
| Give a running client new routes | A feature of the library that only the benchmark would use. |
| After the cut, ask the coordinator which nodes it knows, and kill it if one has no proxy | Built. The same 7 s apply, and its successor has a proxy for each node. |

The report lists that cut as a kill. The workloads other than `sale-night` stop with an error instead, as does its storm.

| Afterwards, on a busy machine | Violations |
|---|---|
| The small night with a drain: the first cut became a kill, and the next freed its locks in 5,019 ms | 0 |
| `scripts/full-shard --gb 5 --kills 0 --secs 120 --copy-at 30` | 0 |
| For the first guess: a history of 5 s, 190 s at 3,000 a second, 7 kills and 12 other cuts, 2,375 unanswered commits settled by the audit | 0 |

## Levelling off

`examples/checkouts --replicas 4 --rate 10000 --updates-only --history-secs 20 --memory-mb 256 --secs 420`
made 4.2 million updates to 170 MB of accounts. Sampled every 30 s from 90 s on, the log stayed at 1,089 to
1,104 MiB, the stores at 284 to 404 MiB, and resident memory at 364 to 450 MB, with no trend.
