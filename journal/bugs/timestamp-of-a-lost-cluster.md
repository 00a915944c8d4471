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

## Without a clock

The leap alone left a wrong answer. A cluster is ahead of the line if it has leapt twice within days. One that is restored from an earlier backup reaches its timestamps within a week or two, and then took them. A clock that is behind did the same.

No choice of numbers can end that. Two restores of one backup have the same input, so only a clock or chance can part them, and of 63 bits a cluster's life takes 48 and its steps 12. So the cluster must refuse what it cannot show to be its own.

| Option | Verdict |
|---|---|
| Land at a random place within a year | The window of history is hit once in 50,000, and a consumer that keeps retrying is sure to hit it. A chain of 140 restores uses up the ticks |
| Note each restore in the backup | Backups are copied and read-only, and the old cluster may come from another one |
| Give commits a check too | Commits step up by one on the shards. A check of 6 bits there leaves 1,000 steps for an outage of the meta group, or an oracle that answers once a millisecond |
| Take only the timestamps of open snapshots | The meta group hears only of old ones, and a gateway's watch may go to another gateway |
| The client picks a step of each snapshot's timestamp by a hash | Built first. An idle client has missed the restore, and its first snapshot was refused |
| **The oracle issues that step, and an operator's word ends the check** | Chosen. No client changes, and nothing is remembered or sent. Forgetting the word gives a refusal |

The check is one of the 32,768 steps from 1,024 on. So the timestamps of an ordinary cluster, whose commits take a few steps, never pass. Those of another cluster that is still in doubt pass once in 32,768, if the two have also met on the line.
It costs up to half of the steps that commits can take without the meta group, until the word. After the word only the leap protects, as before.

**An unsafe recovery forgot the restore,** if its disk was from before that. The old cluster's timestamps passed again. The restore is now in the map, which the recovery takes from whoever has the newest, and the oracle goes on above it.

Before the restore a new cluster knows of no other, and takes any number that it has issued itself for its own.

**Tests.** `a_timestamp_of_the_old_cluster_is_refused_after_a_restore` and the three after it, `an_unsafe_recovery_forgets_no_restore`, and those in `meta/src/foreign.rs`.
`a_timestamp_of_a_cluster_that_was_ahead_of_the_line_is_refused_when_the_new_one_reaches_it` replaces a test that asked for a higher leap, which no design without a clock can give.

## What that left open

[A later fix](old-timestamp-passes.md) ended both, and took the check, the command and their tests away.

If the leap has fallen short, an old timestamp still passes once an operator has given the word, and once in 32,768 before. Until the word, 30,000 transactions can commit without the meta group, and not 65,000.
I first wrote both into the fault model. They are known issues, each with a test that is expected to fail. No small change ends either:

| Change | Why not |
|---|---|
| The command refuses while it could be too early | That depends on numbers that applications have saved and not yet shown. No node knows of them, and no wait bounds them |
| It refuses after a recent refusal of an old timestamp | That misses the consumer that is down, which is the one at risk |
| Delete the command | A restored cluster would refuse its commits' timestamps for good, which breaks programs of 0.4.1. The 30,000 and the one in 32,768 would be for good too |
| Delete it, and take the few steps above a check as well | With 32 steps, one in 1,000 passes for good. A commit that took more steps is refused |
| Keep the checks to the 535 steps that 65,000 leave | One in 535 passes, and so do ordinary clusters' commits, which take just those steps |
| The oracle leaves out every second timestamp after a restore, and commits step on into it | This would end the 30,000. But shards and the oracle work out a timestamp's last step from the number alone, and P3 rests on their agreeing. It would depend on each one's map, and halve the oracle's rounds for good |

Only a timestamp that names its cluster ends the kind, as a cursor does. That takes a wider type in every client.
