# `scan_iter` showed some of the writes that were made between its rows

**Found by** an independent check of the clients. A loop gave each of 2,000 orders a refund beside it, and was given one of those refunds as an order.

**Cause.** Each page is a scan of its own, so it showed the writes that had been sent before it and fell past the page before.

**Fix.** Before a write or a take is sent, an open iterator reads the row if that is still to come, and later yields what it read.
Showing every later write would be consistent too, but that loop would then never end, and it works today on fewer than 1,024 rows.

At first an iterator counted as open only from its first row, since a generator runs no sooner. Reading found that it still showed the writes before that. It now notes at the call how many writes there have been.

The gateway has since [taken this over](../thin-clients.md).

**Test.** `test_scan_iter_shows_no_write_that_is_made_between_its_rows` and `test_each_scan_iter_shows_the_writes_up_to_its_call`.

**Cost.** One more round trip for a call that sends such writes, and the memory of those rows until they are reached.
