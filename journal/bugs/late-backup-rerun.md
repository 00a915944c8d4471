# A backup that was run again much later kept the old snapshot

**Found by** an independent tester, a model, on 0.5.0. 0.4.1 has it too.

**How it shows.** A named consumer is stopped, and `backup` is killed. Thirteen minutes and thirteen sales later, the same command exits with 0 and has none of the sales.

**Cause.** The manual's ten minutes were in no code. The command went on while the cluster could read the snapshot, which a consumer or a long history keeps for days.

**Fix.** It begins anew unless its journal was written within ten minutes of now, by the storage's own record. A continuous backup's base may still go on, since all later commits are kept with it.

| Option | Why not |
|---|---|
| The snapshot's age | A backup that takes hours could never go on |
| A time in each entry | It needs a new format, and says no more than the storage does |

**Cost.** One more request at a rerun. If the storage's clock and the command's differ by over ten minutes, a rerun begins anew.

**Test.** `so_does_one_that_stopped_over_ten_minutes_ago`, for a file and a bucket.
