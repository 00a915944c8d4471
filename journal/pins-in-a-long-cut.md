# After a long cut from the meta group, new holders lose their snapshots

**Found by** an independent tester of [couriers](shard-cut-from-meta.md), with a history of 10 s. A shard had been cut off for over 11 min. A holder that began there, and was paused for 45 s, then read `too_old`. No answer was wrong.

**Cause,** by reading. The meta group takes a shard that has been silent for so long to have no open transaction. Couriers let it go on opening them, but do not carry its pins.

**Open.** No fix was tried.

**Test.** `a_paused_holder_keeps_her_snapshot_however_long_her_shard_has_been_cut_off` is expected to fail.
