# The log that was kept for a dead peer filled a low disk

**Found by** an independent tester (a model), on real processes of 0.5.0.

Disks had under 200 MiB free, under 45 MiB/s of abandoned baskets. When a node was killed, the log grew from 48 to 128 MiB, and about 500 writes were refused as `disk_full` for 6 s. [A long night](../a-long-night.md) had met it before.

**Cause.** Trimming past an absent peer waited for a scrub, whatever room was left (`node/src/mend/vetting.rs`). And the usual log for such a peer was weighed against the free space for each shard alone.

**Fix.** A low disk keeps that log only while it is under a sixteenth of what is free, and while that of all its shards is under a quarter.

On real processes the log then stayed at 48 MiB and no write was refused. That was one run, on a machine so busy that the load reached only 20 MiB/s.

**Cost.** On such a disk the log may go before the scrub ends. If both remaining replicas have lost the same row unnoticed, the absent one's older store can then give only what has not changed since.
Log that a known hole needs is still kept, even if writes are refused for it: that loses nothing.

**Test.** `a_low_disk_keeps_the_log_of_a_dead_peer_during_a_slow_scrub_only_while_it_has_room`. The test that was expected to fail had a disk that was low and yet had unlimited free bytes. This one gives it a size, and also checks that a disk with room still waits.
