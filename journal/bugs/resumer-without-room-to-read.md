# A paid hold could not commit if its basket had read much

**Found by** an independent tester (a model).

**How it showed.** The basket read 60,000 seats. The webhook read the order and wrote it, and failed at every try with "read it before you write it". A serializable webhook failed as having read too much.

**Cause.** The reads that the hold had saved used up the resumer's room, so its own read was not recorded. By reading, the same happened whenever the client's memory for reads was full.

**Fix.** Each owner has the limits to itself, and a resumer 16 KiB of them whatever its client has left. A detach forgets the earliest owners' reads if all do not fit, so a hold is no larger than before.
Making room by forgetting at the resume would have refused blind writes to rows that nobody had read.

**Cost.** A resumer can take twice the memory for reads. One that itself reads past the limits must still lock a changed row before it writes it.

**Why the tests missed it.** None had a resumer read after a basket that was at the limits.

**Test.** `a_resumers_read_counts_however_much_its_basket_has_read`.
