# What the store costs a sale night, and what sets the tail

The goals were 10 µs of a transaction for memtables and flushes, 13 for reads, and a p99 of 12 ms at 30,000 a second. **None is met over a whole night.** This is what was gained, and what is in the way.

## The roofline

A C program wrote 32 KiB and synced, on three threads, beside one that wrote tables. The virtual disk has one queue and no forced unit access, and its ext4 discards as it frees. Other work shared the machine.

| | |
|---|---|
| A sync, at the median | 0.17 ms, of which the write is 0.08. Inside a night it is 0.5 |
| Its processor time, through the page cache and past it | 63 and 32 µs; for 128 KiB, 72 and 29 |
| 300 MB/s of tables beside it | The median rises to 0.22 ms at most |
| Deleting 450 MB beside it | Syncs of 3-16 ms, for 0.1 s |
| A burst of a second and a half | 1.9 GB/s to new blocks, and 3.4 to old ones |

Three replicas write 9.5 KB for each transaction at 55,000 a second: 4.7 of WAL and 4.8 of stores. The rows are about 0.9 KB, so two copies on each replica would be 5.4. At 75,000 a second the disk must take 710 MB/s.

## Each change

"Example" is `examples/checkouts --rate 25000 --accounts 80000 --memory-mb 128`, with all variants at the same time, in one run. Its figures are µs of one node for each checkout.

| Change | Alone | Kept |
|---|---|---|
| The WAL is written past the page cache, encoded in place, and reported before it is indexed | Half a sync's processor time in the C program. In a night, 14 to 9 µs at 55,000 a second, and nothing at 30,000, where it syncs more often instead | Yes |
| The WAL's thread asks for short turns | On a crowded machine a sync's p99 fell from 7.1-11.8 ms to 4.0-4.4, in three pairs | Yes |
| Deleted files and stores are freed a MiB at a time | Not measured alone. It follows from the fourth row above | Yes |
| Flushes sort integers, fetch ahead, and copy a value once | Example: user time 4.95 to 4.03. Nights: 19-29 µs to 14-16, though first use of memory inflates the higher figures | Yes |
| A tag's index has only the rest of each key; a read fetches its hash bucket early | Not measured alone. The profile gave those misses 0.4 and 0.6 | Yes |
| A block reader of our own, with a tree of fence keys (16447643) | Example: point reads 6.3 to 6.0, scans 5.4 to 4.8. I had expected a third | No: 200 lines, and a second reader |
| Restart points every 8 keys, on top of that | 6.0 and 4.7 | No |
| The WAL's thread on the core that takes the disk's interrupts | C program: 0.15-0.18 ms against 0.22, at about half the processor time | No: every node of a machine would share that core. Not tried in a night |
| `O_DSYNC` in place of `fdatasync` | Within the noise | No |
| Followers write values past the page cache | Not built. New pages are 5 µs of a transaction, but every new leader would start cold | No |

A follower that has fallen out of its leader's memory is now served from the disk, and no longer from the page cache.

Reads are flat. Of a checkout's 6 µs, the value's `pread` has 0.8, the memtable 0.6, the filters 0.6, the hash index 0.6 and the block cache 0.6. Each is a few waits for memory in a row.

## The tail

Nights of 45-55 s on an idle 32-core machine, with all accounts and the cuts. A throw-away build logged every sync. p50 / p99 in ms:

| | Before | After |
|---|---|---|
| 30,000 a second | 8.1 / 16.6 and 9.1 / 17.2 | 8.3 / 20.1 and 7.7 / 14.8 |
| Its spans of 5 s in which the host took 0.2 cores or less: p99 | 14-19 | 10-12 |
| Those in which it took 1.4-2.2 | 17-21 | 16-36 |
| 55,000 a second | 14.6 / 70, with 0.1 cores taken | 24 / 380, with up to 2.6 |

At 30,000 the p99 follows the host. Syncs of over 3 ms took 0.1-3.3% of each span, and none took over 15 ms. I had suspected flushes, checkpoints and new segments, and the slow seconds did not follow them. The night of 163 ms did not recur.

At 55,000 **the disk turned slow 26 s into both nights**, after about 50 GB with the loading. The mean sync was 2-15 ms for 5-15 s, at the same 500 MB/s as before, with no rise in discards, compaction or stolen time. I take it for a limit
under the virtual disk, and could not see which. The spell was worse after the changes, in one run each. Reads of the WAL for lagging followers, up to 36 MB/s, may have added to it.
Nights with a million accounts, which load little, have held 75,000 a second with a p99 under 50 ms. So the next gain is fewer bytes. A carried value is logged twice, which is about 1.2 KB of the 9.5.

## With little memory

One night of 8 minutes at 6,000 a second with `--memory-mib 128`, on a machine that grew busier meanwhile. Microseconds for each transaction:

| | Store code in the reactors | Compaction | Flushes | The rest, without the WAL | Tables | A node's memory, MB |
|---|---|---|---|---|---|---|
| After 20 s | 28 | 8 | 21 | 188 | 1,090 | 297 |
| After 440 s | 77 | 14 | 23 | 275 | 3,191 | 399 |

So it is the reads that grow, from a seventh of the rest to over a quarter. The likely cause is that the hash index forgets after a few minutes at this size, and a read then passes the filter of every run.
It is not fixed. Narrower tiers for a store whose reads miss the index would be the thing to try. I did not trace the growth of memory.
