# A hold that can be found keeps outlines of its scans

## The problem

A hold's reads were [sealed under its handle](sealed-reads.md), so that no deleted row's key stays in the nodes' files. A handle from `find_hold` cannot open that seal, so its resumer took every row for read.
The manual's own webhook then [could not write an order](bugs/found-hold-takes-every-row-for-read.md) that somebody had changed since the basket read a price.

## What cannot be had

Whatever `find_hold` gives is in the nodes' files. If it tells for any key whether that lies before a scan's bound, a binary search gives the bound, and a scan that stopped at its limit has a row's key for a bound.
So one of three things must go: that both handles are alike, that the key is erased, or that every bound is exact.

## Options

| Option | Result |
|---|---|
| Seal the reads under the nodes' proof | A search of the files finds no key, and anybody who has the files can still decrypt it. That is no erasure |
| Let the node keep the seal's key while the hold is young | Exact for a while, and then the handles differ again. It needs a log entry for each hold that ages, and `--purge-within` in the map |
| Find the bound again by scanning for its hash | It fails once the row is deleted, does nothing for an application's bounds, and puts a scan into a paid hold's commit |
| Keep the seal, and outlines beside it | Nothing changes for the first handle. But the two still differ, and each hold saves its reads twice |
| **Outlines in place of the seal, if the hold publishes** | Chosen. Both handles read the same bytes |

An outline has a hash of the common beginning of a scan's bounds, and the next byte of each. Keys that were read or found are hashes, as they were inside the seal.
A get and a whole prefix are exact, [however many pages it took](bugs/outline-refuses-prefix-readers.md). Any other scan is rounded outwards, and a page of a prefix never beyond that prefix.

A key in the rounded part has only *perhaps* been read. My first sketch let that count like any read. A later owner's rounded scan would then have lifted the guard of a row that an earlier one had really read, and that has changed in between.
So it guards only a row that no sure read has.

A hold from before format 8 has a handle that cannot seal, and [kept its bounds in the clear](bugs/old-hold-keeps-a-bound.md). It now gets outlines too.

## Cost

The first handle of a hold that publishes is refused an unseen write of a changed row in the rounded part, which 0.5.0 let through. The remedy is the usual one, to lock the row first.
Two bytes of a scan's bounds, and the length of their common beginning, are in the clear. Such a detach no longer encrypts anything. It takes format 9.
