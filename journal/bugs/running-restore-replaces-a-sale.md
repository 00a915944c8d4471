# A running restore replaced sales in a shard that had been opened

**Found by** reading the code, and by an independent tester, which is a model. It lost 15 of 15 sales, and the restore succeeded.

**How it shows.** A restore into an empty cluster is running. An operator reopens one of its shards, abandons it, or recovers it to before its closing. Bob buys a seat there, and the restore writes Ann's row over it.

**Cause.** A closed shard refused applications, but an open one did not refuse the restore.

**Fix.** Each batch names the run that has closed the shards, and a shard takes it only while that run has it closed. That also stops a run that another has taken over.

A batch that meets a lock or a split used to become ordinary writes, which have no such mark. It now stays packed: the loader waits for the locks, lets them go, divides the rows by shard and sends them again.

My first version lost such a batch without an error. It took the rows out of the transaction before it refused to unpack them, so the commit's one restart found nothing to write, and succeeded. Every test passed, since none split a shard under a batch. A restore of 150,000 rows beside a split each second lacked 1,258 of them.

| Option | Why not |
|---|---|
| `reopen` takes the claim away, and waits for the tasks' deadline | `abandon-shard` and a recovery would each need the same, perhaps without the meta group. An old backup's rows have no deadline |
| An open shard refuses every batch that has a deadline | `--overwrite` sends those too |
| A mark on locks as well | It would pass through every lock's queue, for a rare case |

**Cost.** A byte for each batch, and up to ten more for a restore's.

**Test.** `a_running_restore_replaces_no_sale_in_a_shard_that_is_reopened_or_given_up`, `nor_does_a_run_that_is_still_going`, `a_restores_batch_lands_whole_although_its_shard_has_split`, and the planted bug `restore_writes_to_an_open_shard`.
