# A backup failed although every row could be read

**Found by** an independent check of the operator's tools. Each replica was damaged in another row, all within one page of 250. `get` read each, but `backup` failed for good, and the manual's `--skip` would have left out sound rows.

**Cause.** A scan that reached damage was dropped whole, and asked for the same page again. No replica could give all of it.

**Fix.** A page ends where it meets damage, unless that is at its start. The next page then fails, and another replica gets its turn. That serves every scan, and a backup that fails now names a key just before the damage.

**Left.** A scan reads a block ahead in each table that spans its place. It still fails where each replica has one of those blocks damaged.

**Test.** `a_scan_gets_every_row_up_to_one_that_no_replica_can_read`.

**Cost.** None without damage.
