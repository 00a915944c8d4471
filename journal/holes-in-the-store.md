# How a store keeps a hole

**Problem.** The unit of repair was a whole store. One bad bit had 33 GB copied, a compaction that met damage failed the store, and a disk that could not read one sector ended the node.
To mend a range instead, the store must stay open around it, let no older version show through, and later swap in a peer's rows without losing what was written meanwhile.

## Options

| Option | Why not |
|---|---|
| Leave the damaged table in its run, and compact only above it | That was the old way. No deletion above it can ever be dropped, and it cannot express a hole that came with a snapshot. |
| Rewrite the table without its bad block, and drop the older rows under the range | It destroys data on the strength of one failed read. Shared storage that fails for a minute would do that on all three replicas. It also loses the table's filter, which clears nearly every other key in the range. |
| Seal the memtables when a mend begins, and let no compaction cross the seal | Every compaction has to know of seals, and the damage is still in their way until then. |
| **Cut the range out of every run, and keep those pieces aside** | Chosen |

With the last, the moment of the cut is the seal. All that the runs have in the range is newer, so a mend only replaces the pieces. Compactions need one rule: keep deletions inside a hole.
Nothing is deleted before the mend, so the store can try the pieces again, and that one step also covers errors that pass, verdicts that expire and damaged values that have been overwritten.

The damaged table is copied as far as it reads, so no cursor has to steer around a bad block. That also repairs an index, a filter or a footer with no peer. Blocks are found by the index and never by searching for a header, since a user's value may hold a valid block.
A table whose footer is wrong is trusted only if all its entries read and match the manifest. A shortened one is given up whole, as its front cannot be told from another table's.

A hole is of one part and not of a key space. Otherwise a lost table of plain rows would hide the sound tagged rows among them, on the very peer that is asked for those.

The fetched run first went to the bottom. On paper that fails: a tiny run under large ones fills a tier, and has the whole part compacted. It now goes just under the oldest run that has keys in the hole.

## Figures

One store of 2.3 GB, 4 million rows of 500 bytes written in random order, without a network, on a busy machine. One run each.

| Damage | Fetched | Time |
|---|---|---|
| Four bytes of a table | 15 kB | 31 ms |
| Four bytes of a value file | 531 bytes | 48 ms |
| The largest table missing | 117 MB | 0.5 s |

A store without holes pays one test of an empty list for each run that a read visits, and one uncontended lock each time that the log's end is reported.

## What went wrong

- A scan that met damage named the key at which it had begun, so a caller that went on from there saw rows twice. Real processes showed it, and the model did not, as it ignored that key. It checks it now.
- A failed read was remembered by its key alone. If it was looked at after the mend, the hole opened again for a moment. Now the run must still point to that file.
- A value file lost under load made 2,802 holes, which took 54 s. Each table added up to 32, and each mend then tried all the other holes again. Close holes are now joined, and a mend retries only its own range.
  The cap of 32 was wrong the other way too: for 100 keys all over a large store it would have fetched three quarters of it.
- Joining new holes with all the known ones looked better still, but is futile: the sound ranges between them close by themselves at once.
- Of nine faults planted in the engine, four survived the first tests: gaps kept through a mend, an older version read out through a lost one, a cut table kept whole by a compaction, and a pass that skips compacted values. Each has a test now.
- Two checks were wrong. One wanted the later of two puts even of a version that no read needs. The other expected a hole from a block that the store still had in its cache, and so wrote anew.

Three stores harmed at random during writes, compactions, mends and restarts pass 400 seeds against the model.

## Bad sectors

A read inside a hole tried the bad sector again on the node's loop, five times a second for a call that waited. Failing every read in such a hole would hide rows that the table's filter clears, and the
library has no way to ask the filter alone. So the loop remembers each read that the disk has failed, for a minute. The first read of each key in a bad block still waits for the disk.

## An earlier put of a verdict

The three replicas' random test failed once in over 1,300 runs: a reading out had a verdict whose value was not its key's last put. One way to that was found by reading, and a test now shows it.
In a hole without remains, a compaction may drop an expired verdict. A mend that had fetched the key's earlier put before the later one was written then brought that back.
The failure itself never recurred, so this is its likely cause and not a proven one.

Both puts had expired, and a shard writes a verdict's key twice only to stand in for a collected one, so the earlier put is the true verdict. No verdict is dropped during a mend any more.

## A scrub that failed for damage that had gone

A store tries its holes again only every 30 s at last, and a peer is asked again ever less often. `scrub` waits for 5 s. A pass now ends by trying the holes, and the command has the peers asked again.
