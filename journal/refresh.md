# Moving a start timestamp after plain reads

## The problem

Fifty buyers each lock a seat, read a price, pay for a second, and then lock and raise one counter. The read pinned the
timestamp, so the counter conflicted, and `run` held it through each repeated payment. As reported on 46b102b that made 80
payments for 31 seats, in 31 s.

## Who judges that nothing changed

| Design | Why, or why not |
|---|---|
| A new request: "is there a version between these two timestamps?" | Sends no values back and remembers only keys. But it is a second read path, which must also know about prewrites, deletions, collected history and whatever reads learn later. Not built. |
| Ordinary reads, compared with digests | Small. But a quick hash can be made to collide by whoever writes the values, and a strong one taxes every read for the few that are refreshed. Not built. |
| Ordinary reads, compared with the bytes | Chosen. The shards did not change at all. A scan's rows are copied into one buffer, and the limit is 4 MiB. |

A row that changed and changed back passes. That is right, since the promise is about the state at one timestamp.

## What a failed refresh does

I first meant it to fail the call with `Conflict`. Three things would then have been worse than before. The coordinator does
not know which granted row was the newer one, and `run` needs that key. `skip_locked` used to pass over newer rows, and would
fail. And a late copy of a first request can raise the primary's record with no newer row at all, which would be a conflict
from nowhere. So a failed refresh pins [the call](bugs/one-try-hides-lapsed-seats.md), gives the keys back and asks again. The shards then answer exactly as
they used to, for one more round trip in a case that fails anyway.

A call whose keys have all been read is sent as pinned from the start. Its losers are still turned away in line, with no grant.

The primary confirms first, and the reads are refreshed after that. The other order is as safe, since a read at a timestamp stays
true by itself. But the primary's answer can raise the timestamp again, and the refresh would have to be repeated.

## Measured

`examples/box_office.rs` is that sale. Against `leasehold up` (three nodes, a development build, a shared machine at a load of 14),
five runs each made 50 payments and sold 50 seats, in 1.22, 1.25, 1.28, 1.18 and 1.22 s.

Left: if the price does change, every open checkout conflicts once, and `run` then holds the counter through each repeated payment.
