# A repeated restore mixed two moments

**Found by** an independent check of the operator's tools. `restore DIR` was interrupted while the follower ran, and the source then turned 20 baskets into tickets.
The repeat with `--overwrite`, which the error advised, ended well and left both the baskets and the tickets.

**Cause.** Each run went to the folder's present end. A restore deletes nothing, so a row stayed that the first run had written and the second moment lacked.

**Fix.** A restore to a folder's end prints the `--until` with which to repeat it, before it writes and again in its error.
With `--overwrite` and no moment, it first looks for rows that are deleted by the end and that the cluster has just as the folder once did. If there is one, it writes nothing and says so.

**Not chosen.** Deleting those rows would need no second command, but the cluster's own row can have the same key and value. A note of the first moment in the cluster would be a row that scans and the feed show.

**Test.** `a_restore_that_is_repeated_after_the_folder_has_grown_mixes_no_two_moments`.

**Cost.** That kind of restore reads the folder twice more, and reads the deleted keys from the cluster. If such a row is the cluster's own, it takes `--until` to go on.
A repeat with another backup is still a restore over rows, and keeps those that it lacks.
