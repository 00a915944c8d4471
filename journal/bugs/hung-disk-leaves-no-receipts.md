# Beside a hung disk, a second machine's power cut stops shards

**Open. Found by** an independent tester (a model), on real processes, in three runs of three. 0.5.0 has it too.

One node's disk hung, and 10 s later a second machine lost power and booted. The shards that the two share did not serve until the disk woke, even past `--dead-after`.
`status` said to start the hung node, and the `accept-risk --intact` that it offered was refused, with a message about the network. If the first node was dead instead, the shards served.

**Cause.** Only read. A hung node still answers heartbeats, so its peers never take it for silent, and give each other no receipts (`node/src/raft/bond.rs`). But it gives no report either, since it must first record the asker's start.

**A possible fix.** Count a voter whose log has stalled for seconds as silent for bonds. Nothing has been tried.

**Test.** `a_power_cut_beside_a_hung_disk_needs_no_operator` is expected to fail.
