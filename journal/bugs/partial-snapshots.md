# Restarts during a refill filled the disk

**Found by** an independent check of disks. Each restart left a half-received store, until the node could not start.

**Cause.** A store that no record names is kept while its replica has none, since it may be the last copy. That included snapshots which were still arriving.

**Fix.** A start deletes such a store if it has no checkpoint. One that cannot be opened stays.

**Test.** `restarts_leave_no_part_of_a_snapshot_on_the_disk`.

**Cost.** A start opens each unnamed store once.
