# Later nights, and cold leaders

**The problem.** [At full size](where-the-time-goes.md#after-the-changes) three nights on the same data began with a p50 of 91, 130 and 160 ms, and a p99 of 0.5, 1.2 and 3 s. And a node that took over a shard had its read-ahead threads wake thousands of times a second, for over half a minute.

**The result.** They are two things. The nights followed their hosts, and where the leaders stood when the load came. The data's age made a node no slower that I could measure.
The wake-ups came from values that had left the page cache and came back a page at a time. They now come back in pieces of 256 KiB: the reads end after 4 to 6 s, and the wake-ups after 9 to 12.

## Why each night began worse

From the samples of the first 7 s of each night, before any fault.

| | First | Second | Third |
|---|---|---|---|
| Cores that the hosts took from the mean storage machine; coordinators' machine | 0.62; 0.53 | 0.75; 0.85 | 0.90; 0.92 |
| Coordinators' machines that lost over 1.5 cores | 9 | 25 | 30 |
| Bare round trips, p50 / p99 in ms | 9 / 56 | 11 / 81 | 13 / 117 |
| The meta leader's stolen cores, and its delay in ms | 0.15, 5 | **1.14, 55** | 0.35, 10 |
| Nodes that lost over 1.2 cores | 35 | 45 | 61 |
| **Shards that those led:** 21 s before the night; at its start; 6 s into it | 21; **7**; 4 | 51; **25**; 12 | 83; **47**; 34 |
| Delay in ms of leaders that lost under 0.3 cores: without reading ahead; with it | 7.4 | 8.5; 8.3 | 8.5; 9.4 |
| Their processor time for each call, in µs: without; with | 44 | 48; 66\* | 49; 56 |
| Their flushes, compactions and scrubs, in cores | 0.02 | 0.06 | 0.06 |

\* With a quarter fewer calls, which by itself raises it.

A host's theft shows only under load: the same machines lost 0.5 cores between nights, and 1.6 during them. So idle nodes all look alike, and the leaders spread over them again. The load then moves two or three a second.
The first night came after 20 s of loading, which had done that work. The others had only their warm-up of 8 s. A checkout needs three or four shards, so 47 of 360 on starved machines reach about a third of all checkouts, and 31% took over 200 ms.
**Nights compare only after equal times under load.** A sale that opens on an idle cluster meets the same, and that is not cured here.

I had suspected compaction debt, collection after the history window, the scrub, and the cold files below. The last three rows bound them all. Nor does [an hour on one machine](a-long-night.md) slow a node.
This is a reading of samples, and no experiment: nobody can set those hosts' load.

## A cold leader

A follower reads no rows. Those machines drop pages that have been idle for two minutes, and any machine does once it needs the memory. A shard there has 85 MB of accounts, or 21,000 pages, and reads 700 a second at random.
After 30 s a third are still missing. Until nearly all are back, [every call that reads a row](a-nodes-wake-ups.md#a-cold-shard) goes to another thread and returns in a later round.

`scripts/cold-leaders` drops the followers' files from the cache and kills a node, whose two shards of that size get cold leaders. It ran at 5,000 a second on a real disk, with three cores for each node, **on a machine with a load of 60 to 120**.
One build had a switch, and the rows are in the order of their runs. Times are the medians of the first 11 seconds' p50 / p99, in ms. Nothing was refused.

| | Times | Cores that the host took | The read-ahead: ms a second, turns a second | It ended after, s | MB read in 11 s |
|---|---|---|---|---|---|
| Pages | 31 / 73 | 0.04 | 160, 5,553 | Over 11 | 105 |
| Pieces | **38** / 66 | 0.12 | 129, 4,537 | Over 11 | 291 |
| Warm files | 31 / 59 | 0.49 | 0, 0 | | 0 |
| With rivals: pages | 100 / 257 | 0.17 | 251, 8,858 | Over 19 | 186 |
| Pieces | 31 / 67 | 0.09 | 85, 3,341 | 9 | 207 |
| Pages, with one wake-up at a time | 39 / 82 | 0.26 | 158, 4,419 | Over 11 | 94 |
| Pages | 39 / 71 | 0.02 | 187, 6,249 | Over 11 | 133 |
| Pages | 117 / 520 | 0.87 | 274, 9,825 | Over 15 | 222 |
| Pieces | 76 / 166 | 0.55 | 180, 6,470 | 12 | 395 |
| Warm files | 29 / 61 | 0.03 | 0, 0 | | 0 |
| Pages | 57 / 132 | 0.14 | 163, 5,086 | Over 15 | 105 |
| Pieces | 30 / 70 | 0.19 | 105, 3,514 | 9 | 205 |

The times favour pieces in three pairs of four, but follow the host too. The counts repeat. Where the reads rose a second time, I infer that another shard had changed its leader, and so was cold in its turn.

| Option | Verdict |
|---|---|
| Followers touch their files | It works against the kernel, for every replica and all the time |
| A new leader reads its whole store | A full shard has 33 GB, of which past orders are nearly all |
| Read a piece at every miss | 64 times the bytes, for ever, where the rows in use outgrow memory |
| **Read a piece at its fourth miss, and remember only as many pieces as half of `--memory-mib` holds** | Kept. It needs no clock and no notion of a new leader. In a model, rows of four times that size read a piece for under 3% of their misses, and of 16 times for under 1% |
| [Wake one thread at a time](patches/one-wake-at-a-time.patch) | While two shards were cold it took a tenth fewer turns, and the same processor time. A woken thread whose core is stolen would also hold up every call |
| Let the reactor try a read that cannot block, and send on only the calls that miss | Not built. Two calls in three would be spared, but the table library does its own reads |

A miss is any read that took 15 µs. Advice to read what is cached costs next to nothing, so a wrong guess does no harm. No piece is read while the WAL's syncs are slow.
By count, 8,000 reads of a cold file of 4 MB went to the disk 64 times, where they went 778 times.

## What is left

- A store goes on reading ahead for 10,000 calls after its last miss, which is 4 s here. A smaller debt would let a disk that is seldom but very slow stall the reactor.
- In the first 3 s the new leader reads 25 to 35 MB a second for each shard, where it read 4 to 9. I did not try that on a disk with a cap on its bytes.
- A shard whose rows in use do not fit in memory pays the detour always: about 30 µs of another thread for each call.
