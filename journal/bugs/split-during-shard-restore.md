# After a split during `restore --shard`, the new half's restore undid deletions

**Found by** an independent tester, which is a model.

**How it showed.** A shard that was given up split while it was restored. The restore exited with 0, and the new half stayed closed. The restore that `status` advised brought back rows that were deleted during the first: 13 of 20.

**Cause.** The restore wrote the keys that its shard had at the start, but it reopened, and named its snapshot, by the shard's number. Two more cases came from reading: a split between an interruption and the repeat, and an interruption after the name was dropped and before the shard was reopened.

**Fix.** It reopens every shard that has some of those keys, until it hears of no more. The name has the layout too, so each heir's restore finds it. A run that succeeds hands the name on to the other heirs, and drops it last of all. It needs no format.

| For a repeat after a split | Verdict |
|---|---|
| Restore all of the first run's keys | `--shard 1` would write to shard 0, which the operator may have reopened on purpose |
| Leave the name until it lapses | The cluster would keep replaced rows for a week after the last restore |
| A name for each heir that is left | Up to 255 names, of the cluster's 256 |
| A name for the other half of each split on the way to this shard | Chosen |

[The record](../restore-record.md) has since replaced the names. It lists the same halves, and one log entry changes them.

**Cost.** Two more calls to each shard at the end of every restore.

**Why the tests missed it.** They split only during restores of a whole cluster.

**Tests.** `the_restore_of_a_shard_that_splits_undoes_no_deletion` and `nor_do_its_repeats_for_each_heir_in_any_order`.

## Two more ways to a first run

**Found by** another independent tester, a model.

- An heir's repeat listed the names, and another heir's then handed the name on. The first found it gone, and counted as a first run. It now lists them again. Only the tester's script shows that, since it must stop the command between two calls.
- `--incomplete` dropped the name, although the shard stayed closed. It now leaves it, and a restore of any moment into a closed shard is a repeat. `nor_does_the_restore_that_follows_an_incomplete_one` shows it.
  A third tester then restored a newer backup after an older one. A seat whose old ttl had run out counted as deleted, and the other old rows stayed, as they always had. That order is now refused: `no_newer_backup_is_restored_among_the_rows_of_an_older_one`.

## Names that stayed for a week

Both were remainders of the fixes above. Such a name kept deleted rows.

| When | Cause | Fix | Test |
|---|---|---|---|
| Heirs' repeats ended at the same time | One handed the name to another that had ended | They take turns, under a lock on the marker's key. Without that lock one goes on all the same | `heirs_whose_repeats_end_at_once_leave_no_name` |
| `--incomplete`, and then `reopen` | Only a restore dropped names | The run marks its name as ended, and `reopen` takes the shard out of such names | `reopening_drops_the_name_of_an_incomplete_restore` |

`reopen` must not drop every name: an interrupted restore may be repeated afterwards, and would undo deletions. `but_not_that_of_an_interrupted_one` guards that.
