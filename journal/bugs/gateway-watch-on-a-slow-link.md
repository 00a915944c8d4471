# A gateway ended a watch whose next answer was slow to reach it

**Found by** reading. With a row of 1 MiB and half a megabit a second from the node to the gateway, the stream ended as `unavailable` after 5 s. A new stream asked for the same row again.

**Cause.** A stall counts from a shard's last whole answer. The timestamp by which the gateway judges its readiness waits behind that answer, so a slow link looked like a lost cluster.

**Fix.** The client notes when a connection last brought data, if only a part of a frame. The gateway ends a stream only after 5 s without any, and never while the watch waits for memory.
Any bytes at all would be the wrong sign, since a node without a majority goes on answering searches. So only frames of 1 KiB or more count.
The stall itself still counts from the shard's last answer, or other shards' traffic would hide one that is down.

**Tests.** `a_watch_with_default_settings_gets_a_row_that_is_slow_to_reach_the_gateway`, and for the other side `a_watch_ends_as_unavailable_once_the_cluster_has_no_majority`.

**Cost.** A mutex and a look at the clock for each read of such a frame.
