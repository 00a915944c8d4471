# Two kinds of copies passed for their folders

**How it showed.** Two nodes' folders are copied. The third node goes down, a seat is sold, and the first two machines reboot and get their copies back. `status` said healthy, and the seat was free. The shard should [wait for an operator](../copied-folders.md).

| The copy | Cause | Fix |
|---|---|---|
| Is put back over the folder, by `rsync -a --delete` or `cp -a copy/. folder/` | A folder was known only by its format file, which never changes. So `rsync` leaves that file alone, and `cp` keeps its inode | Each record of the WAL has its time. A later change time of its segment shows a copy |
| Was taken before `finalize` | Its record has no identity yet, which counted as the original's | `finalize` counts as a start of each replica, which its peers record |

The manual first listed the former as a case that no design can tell. That was wrong: the files that were put back have new inodes or new change times.

**Tests.** `a_copy_that_is_put_back_over_its_folder_is_recognised_until_the_node_has_written`, `two_copies_that_are_put_back_over_their_folders_lose_nothing` and `two_copies_from_before_finalize_lose_nothing_after_it`.

## The third replica missed `finalize`

Copies from before `finalize` are known only to a third replica that has heard the other two since. The command succeeded once the nodes that answered had heard of the format, and after 10 s even without that.

**Fix.** Each replica's status has the starts that its disk has recorded. `finalize` succeeds only once every replica has all its peers' new ones, and a repeat checks that too. Otherwise it names the nodes, and fails.

| Option | Verdict |
|---|---|
| Raise the format only after the replicas have heard each other | The folder is marked by the format, so a copy from between the two steps would pass |
| Mark the folder in a file beside the record, from the new build's first start | It misses a copy over the old files, which needs the WAL's times. And a report cannot say "copy" in format 7 |
| **The command waits** | Chosen. Until it has succeeded the cluster has 0.4.1's protection, as for all else that needs format 8 |

On real processes, upgraded from 0.4.1, with two folders copied before `finalize` and six seats sold after it:

| The third node is killed | Runs that lost the seats, before | After |
|---|---|---|
| As the first folder gets the new format | 2 of 3 | 0 of 3 |
| As `finalize` succeeds | 2 of 3 | 0 of 3 |

**Tests.** `two_copies_from_before_finalize_lose_nothing_although_the_third_node_missed_it` cuts the third node's power in the step in which the command would succeed. `finalize_does_not_succeed_before_every_replica_has_heard_its_peers` runs the command.
