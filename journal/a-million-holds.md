# A million detached holds

**Problem.** With a `ttl` of up to a day, a cluster may have a million baskets. The aim is that they cost the checkout under 10%, and nobody had measured it.
`bench sale-night --holds 1000000 --memory-mib 24576` detaches them first. Each has two seats and a 300-byte order on another shard, and their ends are spread over an hour, so about 280 lapse each second.

The first runs were on 3 nodes with 12 shards, on one machine of 32 cores that other work kept at a load of 40 to 100. Latencies there mean nothing: the p99 was 0.7 s with the holds and 0.8 s without.
So I went by profiles. Each figure is from one run.

| What grew with the holds | Before | After |
|---|---|---|
| History | Each pinned a snapshot. From the 1,025th on, all versions were kept | [None](resumer-snapshot.md) |
| Sweeps for expired leases | By reading: one over the whole table in every 20 ms in which a hold ended | One in 5 s takes out the ends of the next seconds |
| Other shards' questions | Each hold every 9 s, and every second once anybody had tried its row. Asking and answering were 10% of a node's samples | 500 a second for each shard, and a hold that nobody wants any more goes back to that. About 2% |
| Reports to the meta group | Touched every hold every 2.5 s: 6% of the samples in one run, 2% in another | Skip them by a flag in the slot. Out of the top of the profile |
| An election | Every hold was asked about at once, ahead of the questions that a handoff needs | The new leader of a hold's other shard spreads them, at 100 a millisecond. A new primary is asked only in turn. Not timed |

I first thought of an ordered set of all ends, in place of the sweep. Every commit of a hold would have had to remove its entry, and every new leader to build it.

## What was left

| | Without holds | With a million |
|---|---|---|
| The three nodes' CPU when idle | 0.15 cores | 0.59 |
| Their CPU for each transaction, at 2,000 a second | 499 µs | 693 µs |
| Memory | | 5.5 KB for each hold on each node |
| Checkpoints of one node | | 690 MB |

Part of that CPU is the 280 lapses a second, each an entry on two shards. I blamed the rest on checkpoints: each writes all of a shard's holds again, after 64 MiB of log or 5 min.

Memory is the first wall. With `--memory-mib 16384` the detaches of one client were refused at 850,000 holds, since it gets only a share of the half that is for locks.

## Under real load

That guess was wrong at 2,000 a second, where a checkpoint comes every few minutes. A profile with 400,000 holds had none in it. The 39% is the idle cost of 0.44 cores, divided among few transactions.
Checkpoints grow with the rate, though: at 75,000 a second each replica would write 57 MB every 7 s.

| Change | Alone |
|---|---|
| A checkpoint over 16 MiB waits for more log in proportion, up to four times as much | By arithmetic, 3.4 times fewer with a million holds. A restart replays that much more, which was not timed |
| Many lapses wait for the renewals' turn | 10 entries a second in place of 100, in a test with 100 lapses a second. The idle cost of a million **did not fall**: 0.58-0.61 cores |
| A follower updates its index at the end of an entry, after prefetching. So does a checkpoint's walk | In the [harness](shard-data-path.md), while followers there still kept an index: three applies took 9.3 µs against 9.7, which is within its noise |

With those three, on an otherwise idle machine, in turn: `bench sale-night --rate 30000 --secs 25 --accounts 1000000 --no-cuts --memory-mib 24576`.

| | Without holds | With a million |
|---|---|---|
| The nodes' CPU for each transaction, µs | 448, 412, 412 | 447, 451, 437 |
| p50, ms | 6.7, 8.9, 9.2 | 8.8, 7.9, 7.9 |
| p99, ms | 12.5, 16.8, 16.0 | **24, 49, 42** |
| Memory for each hold on each node | | 3.3 KB, before the first large checkpoint |

So the CPU is within 10%, although nodes at that rate have slack that can hide some. The tail was not. Each second's p99 stayed at 11-23 ms for the first 9 to 18 s, and then rose to 30-90 ms.
That is about when the first large checkpoints were due. Unlike tables, a checkpoint was copied once more, written in one call, synced, and later unlinked in one call, so the WAL's syncs could queue behind 57 MB.
It now goes out in paced pieces of 256 KiB, and is removed a MiB at a time.

That change has not been timed.

Not built: keeping a hold's saved state in the store, or checkpoints that write only what has changed. Either would end the rewriting, and the first would also cut the memory.
But a saved state in the store would need its own rules for damage, splits and collection, and a checkpoint in parts a new manifest and snapshot.
