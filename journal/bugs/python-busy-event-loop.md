# A busy event loop lost its locks

**How it showed.** With asyncio and a lease of 5 s, holds expired once a round of the loop took 0.5 s.

**Cause.** gRPC took several rounds for each ping, so pings queued and the echoes were ever older.

**Fix.** gRPC runs on the client's thread, and each round takes all that has come. The loop still writes the echoes. [The design](../busy-event-loops.md) has the numbers. Node never had the bug.

**Tests.** `leases.an_event_loop_that_is_only_busy_keeps_its_locks`, and `leases.an_event_loop_that_was_busy_and_then_hangs_loses_its_locks_in_time` for the other side.
