# The feed's speed

## The problem

The peak makes 119,000 commits of 1.1 KB a second. One consumer took 35,000–39,000, or 22,000 at a round trip of 30 ms, and `watch --json` 11,300. The nodes
spent 41–45 µs on each, all on the shards' own threads. The targets were 250,000 a second, 15 µs, and at most half again of the checkout's p99. **Only the first was reached, and only by a nearby Rust consumer.**

## The roofline

| At 250,000 a second | |
|---|---|
| Bytes | 275 MB/s, and 875 MB/s of JSON if the values are binary |
| The consumer | 4 µs a commit on any one thread |
| In flight at 30 ms | A large read reserves room first, so it takes two round trips: about 20,000 commits, or five batches. A reactor gives one caller 4 MiB, so it takes five reactors |
| The nodes | Four rows a commit. Copying them takes under 1 µs, and a point read in a table took about 4. So 15 µs needs fewer searches than rows |

## Each change

Three nodes and the consumer on 7 cores of a machine whose load average was over 100. The nights' rows were in compacted tables, and their accounts had been overwritten since.

| Change | Commits/s | Nodes' µs |
|---|---|---|
| Before | 35,000, 39,000; at 30 ms 22,000 | 45, 41 |
| Threads of their own read the change log by a scan, the keys in order, only in runs that are old enough, and the values in the order of their files. Pages hold more | 93,000 | 28 |
| Several batches in flight, and vectors for the merge | 61,000 just after a start, 139,000; later 137,000–165,000; at 30 ms 114,000 | 29–37 |
| Stepping to a neighbouring key in place of a search, and reading only what the link's page takes | 151,000, 163,000, 173,000 | 32, 28, 28, against 35, 30, 29 |
| No comparison with an empty bound | 153,000, 180,000, 163,000 | 29, 26, 28, against 32, 29, 28 |

From the third row on, the 7 cores were nearly full. [Earlier figures](earlier-figures.md#the-change-feed) has the figures on 14.

I had expected stepping to halve the lookups' cost, since seats and orders are neighbours. It gave 5%. Lookups are still half of the nodes' time, much of it probably cache misses in the table library's blocks.
The empty bound showed as 3.7% of the profile in a check of one range. I take it to be `memcmp`'s masked load from a slice that points nowhere. Every point read made such a comparison for each run, so the checkout may gain too.

## Options that were not built

| Option | Why not |
|---|---|
| Values in the change log | Catching up would be one scan, and this is the likely way to 15 µs. But every replica would store each value twice, with or without a consumer. |
| Reading ahead only to warm the cache, as for other calls | The reactor would still make every lookup. |
| Having the shard wait for a fetch | Another state in the protocol. A call that brings its rows along needs none. |
| Values as slices of their page | It saves eight allocations a commit, but an application that keeps one key would keep a megabyte. |
| One call for each node | With 2,000 shards on 1,000 nodes that halves 50,000 calls a second. A pause of 0.2 ms for each shard leaves 5,000, at the price of up to 0.4 s of delay. Batches grow with the shards too: against 1,000 model shards a commit took 0.12 calls. No real cluster of that size was tried. |

## Spelling

Nanoseconds for each byte, in pieces of 300:

| | Random | Plain text | JSON text | Japanese |
|---|---|---|---|---|
| Before, without the second pass for JSON | 29–31 | 3.8–6.0 | 6.2 | 2.4–3.6 |
| A table for each byte, straight into JSON. Chosen | 3.9 | 0.2 | 1.2–1.9 | **3.6–5.8** |
| That, with bit masks to find whole characters | 3.9 | 0.5 | 3.9 | 7.8 |
| Reading back: before, and now | 7.0, 4.8 | 1.1, 0.3 | 1.2, 0.3 | 1.2, 0.3 |

The masks removed the mispredicted branches and gained nothing. In the parser `select_unpredictable` gained nothing either, and arithmetic did.
With four threads, spelling alone took `watch --json` to 31,000 a second, where the feed held it. It now stops at 140,000, with 13 µs a commit in all.
It spells, writes and merges in turn, so overlapping those is the next thing to try.

## Beside the checkout

At 10,000 transactions a second on 14 busy cores, the p99 was 23 ms alone, and **129** beside a consumer that caught up at full speed. So while a reactor serves commits, the feed's threads now get a quarter of a core for it.

I timed that on an idle 32-core machine, at 30,000 a second on two million accounts. After 12 s of a night, two continuous backups caught up, one after the other, into memory. Later one did onto the nodes' disk.
The builds took turns. Each cell is the checkout's p50 / p99 in ms, over 4 to 11 s.

| | Before | Into memory | Onto the nodes' disk | Seconds to catch up | Seconds lost to the host |
|---|---|---|---|---|---|
| Not paced | 9.9 / 23 | 15 / 39 | 28 / 63 | 3.9, 3.8, 5.4 | 120 |
| | 15 / 28 | 24 / 52 | 34 / 81 | 2.6, 2.6, 3.6 | 179 |
| **Paced** | 8.1 / 15 | 12 / 23 | 17 / 30 | 3.7, 4.2, 5.5 | 85 |
| | 7.4 / 14 | 9.0 / 17 | 10 / 60 | 3.4, 3.9, 5.1 | 5 |

So the p99 grows 1.55 and 1.2 times, where it grew 1.7 and 1.9 times. The aim was 1.5. Two pairs on an uneven host are thin evidence.

All consumers that are behind share that quarter. At a sixth each, two would not gain on a full reactor. That is arithmetic: a trial with eight overloaded its node with and without pacing. The share was [later doubled](bugs/consumers-fall-further-behind.md).

My first measurement said that pacing was useless. With `scripts/beside plain,catch-up`, the p99 was 575, 297 and 388 ms without it, and 391, 362 and 494 with it. The median grew 30, 2.5 and 3.0 times without,
and 1.1, 1.4 and 4.4 times with, where the largest of each came in a run that lost minutes to the host. Unless `TO` says otherwise, that script copies and deletes a backup of a gigabyte on the nodes' disk before each catching up.
That is the likely cause of those tails, since they went when the copying did.

## A report of commits out of order

One recorded run had a commit with a lower timestamp than one acknowledged a second earlier. Its record was not kept. That check is of timestamps, not of what a consumer gets, and it ignores
the [promise's condition](../docs/promises.md#the-order-of-commits). The run kept two of five nodes down for seconds, which can take the oracle away for longer than 2 s. So it is probably allowed, but that is not proven.
