# A store that is set aside keeps rows that have been deleted

**Found by** a tester (a model), on real nodes with `--history 30s --purge-within 10s`, in 2 of 5 runs. In the other three, `status` named no older copy.

**How it shows.** A node is away while rows are overwritten and an unrelated row is deleted. A table block rots on both other nodes. The node returns, is rebuilt and follows again.
Its old store is set aside, and still had the deleted value 55 s after the delete. Without the trigger, the value was erased in about 33 s.

**Cause.** The whole store is set aside, not only the damaged ranges. It applies no further entry, so it takes the row to be live, and no purge erases it.
`poll_replaced` keeps the store until its ranges are mended or given up. Since 34d8f097 it does so also for the last copy of an overwritten version, even after that version's history has ended.

**Fix.** Once that store has given all that can be used, it is [cut down to the lost rows](../older-copies.md). It stays whole only while an absent node may have the log that reaches it, or the change log that vouches for it.

**Tests.** `a_store_that_is_set_aside_keeps_no_deleted_row_outside_the_damage` in the simulator, and `an_old_store_is_cut_down_to_the_lost_rows_through_crashes_and_those_go_once_they_are_given_up`, which searches real nodes' files.
