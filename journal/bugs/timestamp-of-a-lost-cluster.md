# After a restore, a watch went on from a timestamp of the old cluster

**How it showed.** A consumer saved a timestamp in place of a cursor, and its cluster was restored from a backup. The new cluster took the number for one of its own, and gave no error. A snapshot at that timestamp showed the new cluster's rows.

| The timestamp was | The consumer |
|---|---|
| From before the backup's moment | Got the restored rows, and none of the deletions since. With a name it was [refused](consumer-after-a-restore.md) |
| From after it, as a current consumer's is | Kept commits that were lost. It was refused until the new cluster's timestamps reached its own, and then skipped all commits up to there |

**Cause.** A timestamp names no cluster, and a restored cluster went on just above its backup, through the numbers that the old one had issued since.

**Fix.** Before any restore of another cluster's backup, the oracle leaps, and the meta group records where it landed. A client asks the meta group about each timestamp that an application brings to a watch or a snapshot. One from before the leap, or from the future, is `too_old`, unless a snapshot is kept at exactly that number. That costs such a start one call. The gateway uses the same client, so every language has the fix.

| How far to leap | Verdict |
|---|---|
| A fixed stretch past the backup | A backup can be any age. And two restores of one backup would land on the same numbers |
| A random stretch | It makes a collision unlikely, but 71 years of ticks run out after a few hundred restores |
| To twice the microseconds since 2026, as an unsafe recovery does | Chosen. No cluster's timestamps rise that fast, so a later restore passes all earlier ones, whatever their backups. Restores use up no more room than time does |
| That, and always a week past the backup | My first plan. It puts clusters ahead of the line, where a sibling that is restored a week later meets them. Now only a backup within 10 minutes of the line, or past it, gets the week |

The leap takes timestamps past 2^53 at once. Every cluster gets there in 26 days, so the clients and JSON already carry all 64 bits. They stay below 2^63.

| What else it meets | Outcome |
|---|---|
| The cluster's own timestamps from before, as with `--overwrite` | Refused too. Both clusters began at zero, so recording only the skipped stretch would leave the first row for them |
| Its cursors, times of day and named snapshots | They go on, and so does a continuous backup |
| A repeat of an interrupted restore | It leaps again, by the time that has passed. The first run's snapshot has a name, so it stays readable |
| `--prefix` and `--shard` | They leap too, since a cluster can be rebuilt from those. No name is lost. Before `finalize` they only pass the backup |
| The cluster's own backup | No leap |

**Limits.** A cluster is ahead of the line if it has leapt twice within days. One that is restored from an earlier backup of it then refuses its timestamps as the future, but reaches them within a week or two. A consumer that stays away until just that history window is not told. A clock that is behind has the same effect. This is open: `a_timestamp_of_a_cluster_that_was_ahead_of_the_line_is_never_issued_again` shows it, and is expected to fail.
Before the restore a new cluster knows of no other, and takes any number that it has issued itself for its own.

**Tests.** `a_timestamp_of_the_old_cluster_is_refused_after_a_restore` and the two after it, and those in `meta/src/foreign.rs`.
