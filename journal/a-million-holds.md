# A million detached holds

**Problem.** With a `ttl` of up to a day, a cluster may have a million baskets. The aim is that they cost the checkout under 10%, and nobody had measured it.
`bench sale-night --holds 1000000 --memory-mib 24576` detaches them first. Each has two seats and a 300-byte order on another shard, and their ends are spread over an hour, so about 280 lapse each second.

All runs were on 3 nodes with 12 shards, on one machine of 32 cores that other work kept at a load of 40 to 100. Latencies there mean nothing: the p99 was 0.7 s with the holds and 0.8 s without.
So I went by profiles, and **the aim is not shown**. Each figure is from one run.

| What grew with the holds | Before | After |
|---|---|---|
| History | Each pinned a snapshot. From the 1,025th on, all versions were kept | [None](resumer-snapshot.md) |
| Sweeps for expired leases | By reading: one over the whole table in every 20 ms in which a hold ended | One in 5 s takes out the ends of the next seconds |
| Other shards' questions | Each hold every 9 s, and every second once anybody had tried its row. Asking and answering were 10% of a node's samples | 500 a second for each shard, and a hold that nobody wants any more goes back to that. About 2% |
| Reports to the meta group | Touched every hold every 2.5 s: 6% of the samples in one run, 2% in another | Skip them by a flag in the slot. Out of the top of the profile |
| An election | Every hold was asked about at once, ahead of the questions that a handoff needs | The new leader of a hold's other shard spreads them, at 100 a millisecond. A new primary is asked only in turn. Not timed |

I first thought of an ordered set of all ends, in place of the sweep. Every commit of a hold would have had to remove its entry, and every new leader to build it.

## What is left

| | Without holds | With a million |
|---|---|---|
| The three nodes' CPU when idle | 0.15 cores | 0.59 |
| Their CPU for each transaction, at 2,000 a second | 499 µs | 693 µs |
| Memory | | 5.5 KB for each hold on each node |
| Checkpoints of one node | | 690 MB |

Part of that CPU is the 280 lapses a second, each an entry on two shards. Checkpoints are the next thing to fix: each writes all of a shard's holds again, after 64 MiB of log or 5 min.
Keeping a hold's saved state in the store, and not in the lock table, would cut both them and the memory.

Memory is the first wall. With `--memory-mib 16384` the detaches of one client were refused at 850,000 holds, since it gets only a share of the half that is for locks.
