# Two kinds of copies pass for their folders

Open.

**How it shows.** Two nodes' folders are copied. The third node goes down, a seat is sold, and the first two machines reboot and get their copies back. `status` says healthy, and the seat is free. The shard should [wait for an operator](../copied-folders.md).

| The copy | Cause |
|---|---|
| Is put back over the folder, by `rsync -a --delete` or `cp -a copy/. folder/` | A folder is known by its format file, which never changes. So `rsync` leaves that file alone, and `cp` keeps its inode |
| Was taken before `finalize` | Its record has no identity yet, which counts as the original's |

The manual first listed the former as a case that no design can tell. That was wrong: the files that were put back have new inodes or new change times.

**What might end them.** The identity could include a file that changes with every commit, such as the newest log segment, and be kept in a file that 0.4.1 ignores. A crash between two such writes must not make a power cut look like a copy, or that would need an operator. It has not been tried.

**Tests.** `a_copy_that_is_put_back_over_its_folder_is_recognised` and `two_copies_from_before_finalize_lose_nothing_after_it` are expected to fail.
