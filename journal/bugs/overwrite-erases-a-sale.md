# `restore --overwrite` erased the sale of a seat that was in a basket in the backup

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** Ten seats are published as "held" when the backup is taken, and are then bought. `restore --overwrite`, which deletes nothing, replaces the sales with "held". Seconds later the seats are free.

**Cause.** A backup has a published row as an ordinary one with a ttl of 1 s, and every mode wrote it.

**Fix.** Among other rows, a restore takes a row with that ttl for absent, whether the backup or the cluster has it. So `--prefix` also neither lists an open basket's rows nor waits to delete them. A restore into an empty cluster still writes them, since they replace nothing there.

A mark of its own in the backup would tell a published row from an application's with a ttl of 1 s. It would need a new format for rows, scans, the feed and backups, and would do nothing for the backups that exist. Such a row would also erase the later write and be gone within seconds.

**Cost.** These modes bring back no row with a ttl of 1 s. A node of 0.5.0 that loaded a part of an `--overwrite` would still write them, so that waits for `finalize`.

**Test.** `a_restore_among_other_rows_writes_no_published_row_and_waits_for_no_basket`, and `until_finalize_only_a_part_of_the_clusters_own_backup_is_restored`.
