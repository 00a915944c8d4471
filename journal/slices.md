# Idle watches, unread watches and long reads

## Idle watches

Each watch asked every shard 20 times a second, and 200 idle ones made 53,000 calls a second on 12 shards.

| Option | Outcome |
|---|---|
| Park each watch's call at the shards until there is a commit | Not built. One commit anywhere wakes all 200, since a primary does not know the keys that it wrote elsewhere, so 25 commits a second would bring the whole cost back. Long calls would also have needed exceptions in the router's resends and timeouts |
| A primary that had nothing sends one notice at its next commit, and the consumer asks again after 400 ms anyway | Built. Nothing waits at the shard, and a lost notice or a new leader needs no handling |
| All of a client's current watches share one reader, for the union of their ranges | Built. This is what removes the factor of 200, also while other rows are being written |

Three nodes of two cores and 12 shards, with 200 Python watches through one gateway, for 10 s each. The machine was busy, so take the calls as exact and the processor
times, in percent of a core, as rough. One run of each build:

| | Calls a second | Nodes | Gateway |
|---|---|---|---|
| No watch | 1 | 3.7–4.1 | 0.1 |
| 0.2.0, idle | 53,062 | 25.9 | 24.4 |
| Now, idle | 31 | 5.1 | 0.7 |
| 0.2.0, beside up to 50 writes a second to another prefix | 45,810 | 31.9 | 27.2 |
| Now, the same | 370 | 17.9 | 6.5 |

The last two rows include the writes' own work. A commit on an idle cluster reached its watch after a median of 3 ms, against 35 when it polled. The two parts were not timed apart: by
arithmetic the notice alone would leave 6,000 calls a second, and sharing alone 300. Watches in separate clients share nothing, and make 30 calls a second each.

An empty answer is confirmed by ReadIndex. Through the read ceiling it would have kept every idle shard logging four entries a second.

## Unread watches

Each held a batch of up to 64 MiB, and 32 took a gateway with `--memory-mib 128` to 2 GB. A budget alone would let stopped readers take it all and starve the others. So a
batch that its reader leaves waiting is dropped, and fetched again from the cursor, which the cluster keeps good. A watch reserves memory before each round of calls. If it cannot grow, it gives
everything back and waits for twice as much, so no two wait for each other, and a transaction of any size gets through. The same 32 now take the gateway from 24 to 59 MiB.

The few messages that are on their way to each reader are not counted, since nothing but closing the stream would free them. They are about 128 KiB and one row each.

## Long reads

A scan of up to 2,048 rows was served as it arrived, so a round was as long as all the scans in it.

The core has no clock inside a step, so a slice is counted in rows: 512, with a lookup as 8, and each 128 bytes of a value as one more. Smaller replies would have been simpler, but a call for the feed's writes names
up to 4,096 commits, and would be sent again for every 64 rows. So a read keeps its reply between slices. Each slice is a whole read of its own keys.
What must carry over is the last uncommitted write that any slice saw.

Reads that have had no slice come first, so a seat map does not wait behind a backup. Long ones are finished one at a time, which keeps few half-filled replies in memory.

The example `many_scans` ran 64 scans of 20,000 rows side by side for 5 s, on three nodes of two cores and a quiet machine. Three runs of each build, alternately. A probe's time is
an upper bound on a round's. Values then counted an eighth as much, so slices of large rows are now shorter than these.

| | Million rows a second | Probe: p99, ms | Probe: longest | A small transaction's p99 |
|---|---|---|---|---|
| Before, 28d09b4 | 3.4, 3.5, 3.2 | 61, 42, 45 | 94, 95, 70 | 210, 214, 138 |
| In slices, 9ba4efc | 4.5, 4.1, 3.5 | 7.7, 6.0, 7.5 | 35, 7.9, 24 | 27, 20, 28 |

The aim was no round over 10 ms. That is shown for 99% of probes, but for the longest in only one run of three. I did not find out what the slow ones waited for.

## A consumer that lags behind a hot counter

Each of its reads walked back through all newer versions of the counter. A follower that was paused for 10 s beside 20,000 adds a second:

| Build | Adds a second, before and after | Elections |
|---|---|---|
| With slices, and the store's old walk (two runs) | 19,840 to 324; 19,845 to 591 | 52; 44 |
| With the store's binary search too | 23,254 to 25,869 | 0 |

Slices alone gained nothing there, because they count a lookup as cheap. The leader's overlay still walks, but only through the writes that the store does not show yet.

## Beside the sale night

`SECS=12 scripts/beside plain,consumer,backup,counter --rate 30000 --accounts 1000000`, on 2620b58 and one quiet machine of 32 cores. This is one run of each, in that order, and it is
shorter than the workload as defined, with fewer accounts and no cuts. None had a refusal or a violation. The aim was a checkout p99 within 1.2 times the plain run's.

| Case | Checkout p50, p99, ms | Seat map p99 | |
|---|---|---|---|
| Plain | 9.6, 23.5 | 10.7 | It came right after the load, which may be why it is slower than the next |
| A consumer of the whole feed | 8.1, 14.8 | 5.7 | Its delay had a median of 36 ms and a p99 of 68 |
| Full backups, one after another | 10.8, **215** | 8.2 | 975 MB each |
| `--counter add` | 9.8, 18.0 | 7.5 | On 9ba4efc it had 15.3, and two plain runs 19.9 and 25.2 |

**The backup misses by far.** Five of its twelve seconds had a p99 of 11 to 50 ms, and the others 115 to 267, in two bursts. Seat maps, which write nothing, were not slowed, so it is not the
reactors' rounds. The backups were written at full speed to the disk that had all three nodes' logs, which is my guess at the cause. [night-tail.md](night-tail.md#beside-a-backup) has the remedies.

The spikes that `--counter add` had in 0.2.0 did not come back in these two short runs. Their cause was never found, and nothing here was aimed at them.
