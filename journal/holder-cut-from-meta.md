# A live holder that cannot reach the meta group loses its snapshot (open)

**Found by** an independent tester of the fix for collected snapshots. Reads failed as too old, and the commit went through.

**Cause.** A later lock had moved the start timestamp, which only the coordinator knows. The window stands still only while the lease is not renewed, and the coordinator's pin goes to the meta group by another way than its heartbeats.

**Not tried yet.** Telling the primary the new start timestamp, with the heartbeats or with the lock that moves it.

**Test.** `a_holder_that_is_cut_off_from_the_meta_group_keeps_a_start_timestamp_that_has_moved` is expected to fail.
