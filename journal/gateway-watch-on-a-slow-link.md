# A gateway ends a watch whose next answer is slow to reach it

**Found by** reading. With a row of 1 MiB and half a megabit a second from the node to the gateway, the stream ends as `unavailable` after 5 s. A new stream asks for the same row again.

**Cause.** A stall counts from a shard's last whole answer. The timestamp by which the gateway judges its readiness waits behind that answer, so a slow link looks like a lost cluster.

**Open** for a gRPC client that leaves `patient` unset, which is the default. With it set the same row arrives after 17 s, and [Python sets it by itself](python-watch-on-a-slow-link.md).
No fix of the default has been tried.

**Test.** `a_watch_with_default_settings_gets_a_row_that_is_slow_to_reach_the_gateway` is expected to fail.
