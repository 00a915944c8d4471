# After `restore --prefix`, a named consumer began at the present

**Found by** an independent tester (a model).

**How it showed.** An outbox was four commits behind when its shop was restored into a new cluster with `--prefix`. It started there under its name, got none of the four, and had no error.

**Cause.** Only a whole restore told the meta group that names [may have been lost](consumer-after-a-restore.md). I had thought of `--prefix` only as the undoing of a bad write.

**Fix.** Unknown names are lost whenever the map has a restore. The meta group's leader compares the two before each request, so that also mends a cluster which 0.5.0 restored, and one whose restore a leader of 0.5.0 took.
Names that began at the present before the restore are lost if the restore is whole, or the cluster had no rows.

| Option | Verdict |
|---|---|
| Lose those names at every restore | The simplest rule. But one prefix of one shop would cost every other shop's outbox its place, and its unsent commits |
| Lose those whose range meets the prefix | The meta group has only a hash of each range. And a cluster that undoes a bad write from its predecessor's backup would lose its own |
| A new log entry that spares them | It would wait for `finalize`. The old entry, followed by those names as they were, does the same in both builds |

A name with no place was also refused a cursor from before the restore, which might have been a foreign number. No such number gets that far now, so that rule is gone.

**Cost.** After any restore of another cluster's backup, each new name needs a place at its first start. The first restore with `--prefix` or `--shard` asks every shard whether it has a row.

**Left.** A consumer that moves to a cluster which has rows, before its prefix does, cannot be told from a new one there. It gets the restored rows as commits, and not the old cluster's.

**Tests.** `a_consumer_of_the_old_cluster_is_lost_until_it_starts_from_a_new_snapshot`, the one after it, and `a_restore_of_some_rows_loses_the_unknown_names_and_no_other`.
