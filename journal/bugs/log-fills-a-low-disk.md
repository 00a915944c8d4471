# The log that is kept for a dead peer fills a low disk

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Disks had under 200 MiB free, under 45 MiB/s of abandoned baskets. When a node was killed, the log grew from 48 to 128 MiB, and about 500 writes were refused as `disk_full` for 6 s. [A long night](../a-long-night.md) had met it before.

**Cause.** Trimming past an absent peer waits for a scrub, whatever room is left (`node/src/mend/vetting.rs`).

**A possible fix.** Cap that log by the free space.

**Test.** `a_low_disk_trims_the_log_of_a_dead_peer_although_its_scrub_is_slow`.
