# A slow or hung disk takes a node past the manual's sum of memory

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

With `--memory-mib 512` the sum is 1,488 MiB. A follower with 24 shards, whose disk wrote 15 MiB/s under a load of 20, reached 4,173 MiB. One whose disk hung reached 2,118 MiB. 0.4.1 does the same.

**Cause.** Only read. The bounds on the log in memory and on sealed memtables are for each replica, and none is for the node (`node/src/raft/receive.rs`, `exec/serve.rs` and `exec/state.rs`).

**A possible fix.** One budget for all of a node's unsynced entries, unapplied entries and memtables, taken from `--memory-mib`.

**Test.** `a_node_whose_disk_hangs_keeps_no_more_log_in_memory_for_having_more_shards`. It shows the log's part only.
