# A backup went on across a repair

**Found by** an independent check of backups.

**How it showed.** A continuous backup kept the commits that the repair gave up, added the later ones, and restored two orders for
one seat. If the good disk had been down for 75 s, timestamps went back, and the folder lacked most orders since the repair.

**Cause.** Nothing told a cursor that the history had forked. The oracle skipped only a minute past the shards' highest timestamp,
and their surviving replicas were as old as its own.

**Fix.** A repair's fence makes every primary refuse earlier cursors as too old, so each part of a consumer is told. The repaired
shard also moves its safe point to the present, which ends earlier snapshots and shows named consumers as lost. Reading showed that a
transaction could still read a lost commit before the repair, and write to another shard after it, so the fence refuses its start timestamp too. The oracle skips a
week, and at least to twice the repair's term. That follows the calendar, so it covers a disk of any age.

**Tests.** `cursors_and_snapshots_from_before_are_refused.story`, `a_reader_from_before_writes_nothing.story`,
`an_unharmed_primary_refuses_a_cursor_from_before_too` and `no_timestamp_is_used_again_however_old_the_good_disk_is`.

**Cost.** After a repair, consumers start from a new snapshot and backups follow into a new folder. The first repair of the meta
group uses up two years of timestamps for each year since 2026, of the 142 that there are.
