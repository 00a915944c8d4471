# An old store with the last copy of a row was deleted without an operator

**Found by** a reviewer, a model, who read `mend/mod.rs`. Each case was then shown in the simulator.

**How it showed.** Two replicas had lost some rows, and the third had older copies in a store that no log reached. That store vanished, and `status` stopped naming it.

| Trigger | Cause | Fix |
|---|---|---|
| A store that is set aside fails to open, or fails later | Any error counted as "of no use" | It stays on the disk, unread, while the replica has holes. `status` names it, a move waits for it, and the next start tries it again. |
| Its checkpoint is in a form that the build does not know | The same | The node stops, as for its own store. An error of the system already stopped it. |
| It fails before it is durable | That counted as "synced", so the snapshot replaced the original | The snapshot is refused, as when the fork cannot begin. |
| A restart finds two old stores, or one whose rows are ahead of any log that is left | Only one that answers was kept | They stay unread too. |
| The lost rows have been written since the store's time | Such rows counted as lacking there, although it has their earlier versions | They count as older copies, which keep a store that is set aside and hold up a move. |

The last case lost promised data: a named snapshot from before the change needs exactly that version. It is now kept, though no call can read it from there.

**Why the tests missed it.** The seeds excuse a range that is lost beside an old store, and never asked whether that store was still there.

**Cost.** A node keeps such a store, and cannot be drained, until the holes are mended or given up.

**Tests.** `a_store_that_is_set_aside_outlasts_its_errors_until_its_rows_are_given_up` and the three after it in `lost_ranges.rs`. All four failed first.

## Stores that could not be set aside

Earlier versions of changed rows still went with a store that had missed the split which took those rows, or whose replica had another aside already. Every store is now [cut down to its older copies](../older-copies.md) before it is deleted, which replaced the fixes above for stores that cannot be read or forked.
`a_parents_old_store_is_kept_for_an_earlier_version_of_a_childs_row` and `a_replica_that_keeps_older_copies_keeps_those_of_a_second_absence_too` test that.

**A failed attempt.** The leader withheld its snapshot there, as it does for rows that may be current. The replica then stayed behind in both halves, and the split never ended, as the story `a_child_inherits_a_lost_row` showed.
One more dead node would have stopped two shards, for versions that no call can read.
