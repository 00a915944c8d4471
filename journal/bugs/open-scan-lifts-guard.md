# An open scan let a resumer overwrite a row unseen

**Found by** reading, while scans moved into the gateway. A basket reads an order, which is then cancelled. The webhook makes an iterator over the orders, writes that order before the iterator has reached it, and makes any call. Its write committed.

**Cause.** To hide the write from the iterator, the client first read the row. That counted as the resumer's own read, which lifts the guard on what an earlier owner has read. The application had seen nothing.

**Fix.** The gateway makes that read, and then takes it back as it does one whose answer is lost.

**Test.** `scans.an_open_scan_does_not_count_as_a_resumers_read_of_a_row_that_is_still_to_come`.

**Cost.** None. The packages of 0.4 still make the read themselves.
