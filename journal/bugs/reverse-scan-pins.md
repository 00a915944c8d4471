# A reverse scan kept the snapshot from moving

**Found by** an independent tester, a model, on 0.4.0 with no fault. After a reverse scan of two rows or more, `lock` of a refunded seat failed as `conflict`, and `lock_first` and `skip_locked` passed over it.

**Cause.** The rows were remembered in descending order. A refresh scans in ascending order and compares the bytes, so it always found a change.

**Fix.** They are remembered in ascending order. This is in the coordinator, so it takes a new gateway or Rust client.

**Cost.** One more list of the scan's rows, which shares their bytes.

**Why the tests missed it.** The checkers judged every move of a snapshot, but no refusal to move. The one story had a single committed row in its scan.

**Test.** The story `a_reverse_scan_of_several_rows_lets_the_snapshot_move`, and the planted bug `reverse_scan_pins_the_snapshot`.
