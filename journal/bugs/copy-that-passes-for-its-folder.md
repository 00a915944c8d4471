# Two kinds of copies passed for their folders

**How it showed.** Two nodes' folders are copied. The third node goes down, a seat is sold, and the first two machines reboot and get their copies back. `status` said healthy, and the seat was free. The shard should [wait for an operator](../copied-folders.md).

| The copy | Cause | Fix |
|---|---|---|
| Is put back over the folder, by `rsync -a --delete` or `cp -a copy/. folder/` | A folder was known only by its format file, which never changes. So `rsync` leaves that file alone, and `cp` keeps its inode | Each record of the WAL has its time. A later change time of its segment shows a copy |
| Was taken before `finalize` | Its record has no identity yet, which counted as the original's | `finalize` counts as a start of each replica, which its peers record |

The manual first listed the former as a case that no design can tell. That was wrong: the files that were put back have new inodes or new change times.

**Tests.** `a_copy_that_is_put_back_over_its_folder_is_recognised_until_the_node_has_written`, `two_copies_that_are_put_back_over_their_folders_lose_nothing` and `two_copies_from_before_finalize_lose_nothing_after_it`.

## What is open

Copies from before `finalize` are known only to a third replica that has heard the other two since. If it is down or cut off from then on, or the cluster is never finalized, they still lose commits.
A tester lost seats in 3 of 3 runs with the third node cut off, in 5 of 8 with it killed as `finalize` returned, and in none of 6 with it up or killed 50 ms later.

`finalize` could report success only once every voter has recorded its peers' new incarnations. That has not been tried. `two_copies_from_before_finalize_lose_nothing_although_the_third_node_missed_it` is expected to fail.
