# An unfinished restore shows superseded versions (open)

**How it shows.** While a continuous backup is restored into an empty cluster, a seat that was sold before the restore's moment can read as free. The rows are right once the restore has ended.

**Cause.** The restore loads the base and then replays the commits. Its marker keeps other restores out and makes `status` warn, but the shards serve applications as usual.

**No fix has been tried.** Shards could refuse applications until the marker is gone, which needs a new state in their logs.
Or the restore could write each row once, as it does among other rows. That goes through the command alone, and cannot go on after an interruption.

**Why the tests missed it.** They read such a cluster only after the restore.

**Test.** `an_unfinished_restore_shows_no_superseded_version` is expected to fail.
