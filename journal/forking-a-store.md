# Forking a store

**Problem.** A split must not pause for longer on a larger shard. Linking 1,100 files takes 30 to 40 ms, and a flush has to come first, so neither fits in the pause.

**Design.** The fork starts with the parent's tables and sealed memtables, shared in memory. The parent's flusher only hands over its list of tables after the last shared flush. The fork's flusher makes the links, in a draft folder that is renamed once it has a manifest.
Linking in the parent's flusher, as first planned, would have held up the parent's flushes for nothing. The two share their cached blocks, and the fork opens its tables before reads move to them.

On a store of 2.3 GB in 164 files, on a busy machine, the call took 4.2 ms and the fork's first read 2.6 ms. It was durable after 0.2 s. One of the next thousand reads took 21 ms. Opening the tables early was added after that run, and has not been timed.

## What reasoning found

- The parent's manifest may name a later entry than the split. In the fork's log that would be an entry that it lacks, so the fork starts with none.
- A peer that has split already may have dropped the other half's rows. If the parent closed a hole with its rows, and a crash had it fork again, the fork would lack them and have no hole. So the parent installs no mend from the fork until it is told its slots.
- A value file with two links must not be reused. With that check removed, the fork's values are overwritten, and a test shows it.

## Dropping the other half's rows

Dropping only the keys leaves every value file half empty. Ordinary collection moves an eighth of the values for each compaction of all the tables, and frees nothing until both halves have let go of a file.
So one compaction rewrites the values too. For both halves of that store it took 63 s, and the disk went from 2.6 GB through 4.4 to 2.5.

Each table is marked in the manifest, so the work goes on after a restart. A store that arrives as a snapshot notes which slots it got, or each move of a split shard would rewrite it once more.
That note first stayed for good, so a replica that was copied while empty would never have dropped anything. A flush with another slot now clears it.
