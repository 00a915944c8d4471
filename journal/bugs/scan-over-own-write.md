# `skip_locked` passed over a free row after a scan

**Found by** an independent check of the clients, with a model. A transaction deleted a key and scanned over it. After another had changed the row, `skip_locked` did not take it. `lock` uses the same check.

**Cause.** A lock call whose keys have all been read does not move the start timestamp, since the refresh would fail. Every key of a scanned range counted as read, but a scan does not see the committed rows of its transaction's own writes.

**Fix.** Those keys do not count, as they already did not in the refresh. It costs nothing.

**Test.** The story `a_scan_has_not_read_a_row_that_its_transaction_had_deleted`.
