# A store kept rows that its log never had

**Found by** an independent check of the operator's tools, with a survivor whose WAL stalled for 1.5 s before two disks were lost. After the repair the replicas differed for good, so a seat
came and went with the leader. Or a transaction of one shard showed 3 of its 20 rows, beside a hold that was said to be rolled back.

**Cause.** A replica applies what a majority has before its own sync, and its store flushed whenever a memtable was full, also in the middle of an entry. Replaying the log makes that right, but a repair gives up the entries that no surviving log has.

**Fix.** The node tells the store how far its log is durable, and a flush waits until that covers all its writes. Reads see them meanwhile.

Applying only what is durable here would have been shorter. But a leader would then wait for its own disk in every commit, and stop whenever that stalls.

**Tests.** `a_store_keeps_no_rows_that_its_log_never_had` and `no_write_reaches_the_disk_before_its_entry_is_logged`.

**Cost.** A flush starts up to a sync and a tick of 10 ms later. While a WAL stalls, its memtables count as backlog, and its replica sends no snapshot. It was [timed with other fixes](../checkout-cost.md).
