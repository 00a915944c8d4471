# A resumer's read counted although it never got the rows

**Found by** an independent tester, a model, with no fault.

**How it showed.** A basket read an order, and support then cancelled that. The webhook's read of it timed out, and its blind `paid` replaced the confirmed `cancelled`. That happened after about one timed-out read in ten.

**Cause.** The coordinator lifted the row's guard when it had the answer. [The undo of a cancelled call](cancelled-calls.md) left reads out. A gateway's read in several parts did the same when a later part failed, and so did a `batch_get` that Python or TypeScript had split.

**Fix.** The footprint keeps what the last read has changed, and a cancel puts that back. A gateway marks its parts as one read. The protocol cannot join a client's parts, so a resumer whose later part fails gives its hold back.

A `scan_iter` reads a row that is written ahead of it, and that still counts: the row is in the scan's range, and the iterator yields it.

A second tester, also a model, found two gaps. The shell joins a scan's pages too, and now marks them as one read (`a_shells_scan_that_shows_no_row_is_no_read_of_its_resumer`).
And asyncio ends a generator only some turns after a `break`, so a scan that had been left still read ahead of writes. The iterator is now a plain object (`test_a_scan_that_asyncio_has_left_does_not_read_the_row_that_a_resumer_then_writes`).

**Cost.** A resumer keeps one more reference to each key of its last read.

**Why the tests missed it.** It takes a cancel at the very answer, of a row that the basket had read, that has changed, and that is then written without a lock.

**Tests.** The story `a_resumers_cancelled_read_does_not_count`, and the conformance case `a_resumers_read_that_fails_partway_does_not_count`.
