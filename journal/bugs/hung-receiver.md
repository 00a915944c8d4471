# A node with a hung disk stopped the refill of another

**Found by** an independent check of storage. Four replicas of an emptied, healthy node waited for as long as another node's disk hung.

**Cause.** A node sends two snapshots at a time, and both went to the sick node, which still answered heartbeats.

**Fix.** The two go to different nodes. Ending a transfer that makes no progress would instead have restarted the copy to a merely slow disk for ever. Two receivers that hang at once still take both turns.

**Test.** `a_receiver_whose_disk_hangs_holds_up_no_snapshot_for_another_node`.

**Cost.** An emptied node gets one snapshot at a time from each peer, and not two. The limit on their rate is the same.
