# A store that is set aside keeps rows that have been deleted

**Found by** a tester (a model), on real nodes with `--history 30s --purge-within 10s`, in 2 of 5 runs. In the other three, `status` named no older copy.

**How it shows.** A node is away while rows are overwritten and an unrelated row is deleted. A table block rots on both other nodes. The node returns, is rebuilt and follows again.
Its old store is set aside, and still had the deleted value 55 s after the delete. Without the trigger, the value was erased in about 33 s.

**Cause.** The whole store is set aside, not only the damaged ranges. It applies no further entry, so it takes the row to be live, and no purge erases it.
`poll_replaced` keeps the store until its ranges are mended or given up. Since 34d8f097 it does so also for the last copy of an overwritten version, even after that version's history has ended.

**No fix was tried.** It was found minutes before the release's freeze, and a mistake here would delete a last copy. A fix would keep only the ranges that the other replicas lack.

**Test.** `a_store_that_is_set_aside_keeps_no_deleted_row_outside_the_damage` is expected to fail. The simulator has no table files to purge, so it shows the cause:
three history windows after the delete, the row is still live in the old store. In its control, the range is given up and the row goes.
