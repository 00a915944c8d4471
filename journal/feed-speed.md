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

From the third row on, the 7 cores were nearly full. [Performance](../docs/performance.md#the-change-feed) has the figures on 14.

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

Not settled. At 10,000 transactions a second, with nodes, driver and consumer on 14 cores, one run each had a p99 of 23 ms alone, 53 beside a current consumer, and **129** beside one that caught up at full speed.
In a second run consumers came and went, and each second's p99 was 42–100 ms before the first and 44–105 afterwards. Nothing paces a consumer but its threads' lower priority.

## A report of commits out of order

One recorded run had a commit with a lower timestamp than one acknowledged a second earlier. Its record was not kept. That check is of timestamps, not of what a consumer gets, and it ignores
the [promise's condition](../docs/promises.md#the-order-of-commits). The run kept two of five nodes down for seconds, which can take the oracle away for longer than 2 s. So it is probably allowed, but that is not proven.
