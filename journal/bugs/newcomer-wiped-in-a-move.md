# A row is lost if a move's newcomer is wiped

**Fixed** by [mending ranges](../mending-ranges.md). Found by reading [an earlier fix](move-deleted-a-sound-row.md), and shown in the simulator only.

**How it shows.** Every replica of a shard is damaged somewhere, and a row is sound only on the one that leaves. The newcomer gets its files and becomes a voter, and then loses its disk.
The move goes on, and deletes the old store. The newcomer gets another replica's files, and reads of the row fail as unavailable for good. The other rows are served.

**Cause.** The old replica is removed once the newcomer is a voter, whether or not that still has its store. An empty voter takes the files of whichever replica failed last.

**Tried.** In eight lines, the leader put off the removal while the newcomer needed a snapshot, and the newcomer got files only from the leaving replica, even as a voter. The disk was wiped at 19 moments:

| After the promotion | The old replica | With the change |
|---|---|---|
| 0 to 5 ms | A voter | The row is kept |
| 10 to 40 ms | A voter | Lost. The removal went ahead on time, as if the newcomer had its store |
| 45 to 400 ms | Removed, with its store still on disk | Lost |
| 800 and 1,500 ms | Deleted | Lost |

It was taken back, since it saved under 10 ms and gave every move a new way to wait.

**No order of steps can prevent the loss.** The row has one sound copy before the move and one after it, so a wipe just after the old store's deletion loses it too, as a wipe of the old replica before the move would.
A stricter order only shifts the moment, here by at most 0.74 s. A cure must mend each store with the others' sound rows, and a snapshot can come only from one store. That was not tried.

**Weighed again, on paper.** Neither of two other ways was built.

- Keep the old replica as a fourth voter for some time. That passes the test, but the row is lost to a wipe just after that time, and every move is slower.
- Set the old store aside, as with a damaged WAL. Its log is gone and the shard has moved on, so nothing could serve its rows, and a drained node is switched off anyway.

**Tests.** `a_move_keeps_the_only_sound_copy_of_a_row_if_the_newcomer_is_wiped` is expected to fail. `a_row_whose_only_sound_copy_is_wiped_after_a_move_is_not_answered_for` shows the later wipe.
