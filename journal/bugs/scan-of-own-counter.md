# A scan of its own counter pinned a transaction

**Found by** an independent check of transactions. After `take` and a `scan` that showed that counter, a lock on any newer row failed as `conflict`, though nothing that was read had changed.

**Cause.** The scan kept only the sum, so it had no committed value to compare later, and pinned the start timestamp instead.

**Fix.** It keeps the committed values under its deltas.

**Test.** The story `a_scan_of_its_own_counter_lets_the_start_timestamp_move`.

**Cost.** One copy of the list of rows, for a scan that meets such a counter.
