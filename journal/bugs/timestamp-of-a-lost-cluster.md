# After a restore, a watch goes on from a timestamp of the old cluster

Open.

**How it shows.** A consumer saves a timestamp in place of a cursor, and its cluster is restored from a backup. The new cluster takes the number for one of its own, and gives no error.

| The timestamp is | The consumer |
|---|---|
| From before the backup's moment | Gets the restored rows, and none of the deletions since. With a name it is [refused](consumer-after-a-restore.md) |
| From after it, as a current consumer's is | Keeps commits that were lost. It is refused until the new cluster's timestamps reach its own, and then skips all commits up to there |

**Cause.** A timestamp names no cluster, and a restored cluster goes on just above its backup, through the numbers that the old one had issued since.

**Not chosen.** Refusing every timestamp from before the restore would end only the first row. It would also refuse the cluster's own, from before a `restore --overwrite`, and cost each such watch a call to the meta group.

**What would end it.** A restore could leap well past all that the old cluster may have issued, and record the stretch that it skipped. A timestamp in that stretch was never issued here, and is `too_old`. That changes every restore's timestamps, and has not been tried.

**Test.** `a_timestamp_of_the_old_cluster_is_refused_after_a_restore` is expected to fail.
