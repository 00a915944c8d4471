# A hold's reads are encrypted under its handle

## The problem

A hold saves what it has read, to refuse a resumer's blind write of a row that has changed. It may last for days, and [kept the keys of deleted rows](bugs/deleted-rows-that-stay.md) in the nodes' files.

## Options

| Option | Why not |
|---|---|
| Hash the keys | Done in format 7, but whatever tells for any key whether it lies before a scan's bound also gives the bound away |
| Round the bounds | That guards rows that nobody has read, and refuses a paid hold's writes of them |
| Put the reads in the handle | They can be 4 MiB |
| **Encrypt them under the handle's secret, and give nodes a hash of that** | |

HKDF-SHA256 derives the nodes' proof and a ChaCha20-Poly1305 key from the secret. Both come from `ring`, which the nodes already use. The client's Graviola would not run on older processors, where a client without TLS runs today.

## What stays in the clear

**The prefixes.** A node keeps a hold from a scoped certificate if a resumer without prefixes has read beyond them. The first plan was one bit, "within the hold's prefixes". But that resumer knows only a 24-bit hash of those, so the first owner would have to tell it, and could lie.
So the prefixes themselves are saved, or the empty one, and the node judges them as it does any key. A lie then only shuts the liar out.

**The time of the earliest read.** Whoever has only the proof can still resume, and takes every row for read since then. So a node could give out a working handle for a hold, with no way to its reads.

That refused and revived too much, so a hold that publishes now [has no seal](outlined-scans.md).

## Old handles

A letter in the handle says that its secret seals. Without it the node would have to try each secret both ways, in three places. A resumer's `next_handle` is known before its detach, so it is of the same kind as the last: a hold that was first detached before `finalize` never seals.
Keys are still hashed inside the seal, so that a hold takes no more memory than before.

## Cost

A hold that has read something grows by about 35 bytes, and a scoped one by its prefixes. The client derives a key or two for each detach and resume. That was not timed. The Rust client now needs a C compiler.
