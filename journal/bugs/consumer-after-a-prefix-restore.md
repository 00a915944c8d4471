# After `restore --prefix`, a named consumer began at the present

**Found by** an independent tester (a model).

**How it showed.** An outbox was four commits behind when its shop was restored into a new cluster with `--prefix`. It started there under its name, got none of the four, and had no error.

**Cause.** Only a whole restore told the meta group that names [may have been lost](consumer-after-a-restore.md). `--prefix` was thought of only as the undoing of a bad write.

**Fix.** Unknown names are lost whenever the map has a restore. The meta group's leader compares the two before each request, so that also holds for a cluster which 0.5.0 restored.
A name that began at the present before the restore may be the old cluster's too. A restore of a part spares it only if it has [handled a commit](early-consumer-passes-for-the-clusters-own.md) here.

| Option | Verdict |
|---|---|
| Lose those names at every restore | The simplest rule. But one prefix of one shop would cost every other shop's outbox its place, and its unsent commits |
| Lose those whose range meets the prefix | The meta group has only a hash of each range. And a cluster that undoes a bad write from its predecessor's backup would lose its own |
| Lose them if the cluster has no rows | Built first. A shop's consumer that came early to a shared cluster was never told, and the restore needed an answer from every shard |
| A new log entry that spares them | It would wait for `finalize`. The old entry, followed by those names as they were, does the same in both builds |

A name with no place was also refused a cursor from before the restore, which might have been a foreign number. No such number gets that far now, so that rule is gone.

**Cost.** After any restore of another cluster's backup, each new name needs a place at its first start. So does one of the cluster's own that had yet to handle its first commit.

**Tests.** `a_consumer_of_the_old_cluster_is_lost_until_it_starts_from_a_new_snapshot`, the one after it, and `a_restore_of_a_part_loses_the_names_that_have_had_no_commit_here`.
