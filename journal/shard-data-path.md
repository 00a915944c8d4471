# The shard's data path

**Problem.** A leader's logic and the three applies took 53 µs of each sale-night transaction, against an estimated floor of 7. It was the largest part of a node, and its profile was flat.

## Counting first

`cargo run --release -p leasehold-core --example shard_cost` drives leaders and followers on one thread with the night's calls, at 6,250 arrivals a second for each shard. That keeps about 12,000 transactions open on each.
It has no Raft, network, store or hot sale, and its clock is simulated, so callgrind's counts repeat. Its profile had the same five functions on top as a real node's shard code.

An arrival is 5.7 calls. They log about 7.5 changes, and each is applied four times: the leader's speculative state, and three replicas. That cost **113,000 instructions and 26 allocations**.

| Floor for one arrival, estimated | µs |
|---|---|
| 30 applied changes of 300 instructions, and 7.4 runs of an action of 1,000, at 7 instructions a nanosecond | 2.4 |
| 12 KB copied: the entry, the rows and the carried values, in each state | 1.2 |
| 150 cache lines that are a second old, at 15 ns if their misses overlap | 2.3 |
| All | About 6 |

One after the other, at about 150 ns each, those misses alone would take 22 µs. The table reached a lock through five of them in a row: the directory's tag, its bucket, the slot, the transaction and its list.
So the design is to **work in batches, and start each miss for the whole batch before any is needed**.

## Each change alone

Times are medians of three runs, in µs for each arrival, with `--rate 38000 --shards 6 --warm-up 5 --secs 3`. Six builds ran side by side on a machine that other work kept full, so runs of one build differ by 15%, and a step of under 2 µs is noise.
Instructions are at `--rate 25000`.

| Change | Leader | Three applies | Instructions | Allocations |
|---|---|---|---|---|
| Before | 21.3 | 24.5 | 112,900 | 26.4 |
| An entry lists its transactions, and a replica prefetches 32 at a time. Heartbeats too. Hash tables with one line for each lookup | 19.9 | **15.5** | 111,300 | 26.5 |
| A codec of its own for the four changes of a checkout | 17.1 | **12.0** | **94,700** | 26.5 |
| Carried values end to end in chunks, not in a persistent tree | 17.5 | 10.5 | 91,200 | 21.3 |
| A guest gets its timer only if it stays. Shares are reported only when they change | 15.8 | 10.3 | 88,100 | 21.3 |
| The leader gathers 32 calls, and prefetches for them | **12.6** | 9.7 | 88,300 | 25.8 |
| Writes in one flat buffer. The overlay is hashed | 12.1 | 9.2 | 82,500 | 25.1 |
| Change records without an allocation; `memchr` for tags | 11.1 | 8.8 | 81,100 | 22.8 |
| Spare transactions, and an `Arc` without a compare-and-swap | 10.8 | 9.1 | 81,200 | **12.8** |
| Prefetching the entry's bytes, the requests and the overlay | 10.9 | 9.0 | 83,900 | 12.8 |
| The same build, in a second series of five runs, in which "before" took 24.1 and 26.5 | 11.8 | 9.7 | | |
| No index on followers; prefetching for entering transactions and intents; no copy of an empty slice | 10.8 | **6.8** | 83,000 | 12.8 |
| A call is boxed only if it waits. Woken calls are prefetched | 9.8 | 6.6 | 82,900 | 10.0 |
| Carried values are dropped from 2 MiB on, not 16. Twelve shards' checkpoints fall from 92 MiB to 31 | 9.0 | 6.1 | 82,300 | 10.1 |

So **51 µs became 15**, and the floor is missed by a factor of two. With all 12 shards on the one thread, on an idle machine, it is 18-20 µs.

Real nodes gain less than that. Three of them, full at 25,000 a second on seven cores and tmpfs, spent 11% of their samples on the applies and 27% on the leader, of which about 3 were the hot sale.
No function of those has more than 1.6%. The applies' largest are now the prefetches themselves. The leader's share is spread evenly over its checks, so I suspect misses of the instruction cache, which
this machine has no counters for. The next steps would be a transaction of four cache lines and not eight, one change for entering and granting, and answering a first lock without serving it a second time.

## What I got wrong

- **Fixed-width numbers are free.** They made the log 6.5% longer, and the test of a leader on a full link then fell under its bar, with 5,908 commits for 6,000. A length byte and no leading zeros cost about 2,000 instructions, and the log is as long as it was.
- **A call can be judged when its batch is served.** Two tests of overload failed: a call must be refused by the load at its arrival. Each gathered call now keeps that.
- **Allocations matter.** Halving them gained no time that could be seen. A spare transaction is a round old and has left the cache, so it has to be prefetched too.
- **Followers keep no index.** At this rate they did, since the threshold counted 512 bytes for each transaction as if they were locks.

## Not built

- **Naming transactions by slot in the log.** It saves the directory's miss, which is now overlapped anyway, and slots would have to agree across checkpoints.
- **Transactions inside their pages.** That saves one level, but each checkpoint would then make the reactor copy whole transactions, holds included.
- **Hashing each key once.** All of a leader's hashes come to under 2,000 instructions.
- **One table and an undo log for the leader.** It would save one apply in four, about 2.5 µs.
