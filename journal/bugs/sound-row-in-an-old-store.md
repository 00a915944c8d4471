# A row whose only sound store is too old stays unreadable

**Fixed** by [mending ranges](../mending-ranges.md).

**Found by** random stories of [damaged replicas' turns](turns-of-damaged-replicas.md). The unreadable row was shown in the simulator only.

**How it shows.** Two replicas are damaged in the same row, and the third has fallen behind their trimmed log. The other rows are served, but that one fails as unavailable for good. A move of another replica waits as well.

**Cause.** The third can catch up only by a snapshot, which fails at the damage. It keeps its store, but may not answer from it, since it cannot know that the row has not changed.

**On real processes** an independent check drained a node with all three replicas damaged, under large writes and with checkpoints every 64 KiB. Of 84 moves, 21 had not ended after 100 s, and two left the shard without a leader.
By the logs, a replica that had closed its store fell behind in this way. `status` often advised a restore, and not to set the folder aside.

**No fix was tried.** Its answer could be stale. A cure must merge stores and prove the old row current, as for [a wiped newcomer](newcomer-wiped-in-a-move.md).

**The manual** said to start that node on an empty folder, which could destroy the last sound copy. It now says, as `status` does, to set the folder aside. No command reads a row from such a folder.

**Tests.** `a_row_is_read_although_its_only_sound_store_is_too_old` and `a_move_ends_although_a_store_that_stays_is_too_old` are expected to fail.
