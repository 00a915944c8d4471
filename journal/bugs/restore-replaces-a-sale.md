# A restore into an empty cluster replaced a confirmed sale

**Found by** an independent tester, which is a model, at both ends of the time in which [the shards refuse applications](unfinished-restore-shows-old-versions.md).

| How it showed | Cause | Fix |
|---|---|---|
| Bob locked a sold seat as absent while the backup was being checked. His commit was confirmed, and the restore replaced it | Closing the shards left their locks | Once they are closed, the restore looks for locks and then for rows. If it finds either, it opens them and is refused |
| A restore was killed after it had opened the shards. Its repeat freed 20 of 20 seats that had been sold since | The marker had only the progress before the last tasks | The marker says that all is loaded before the shards open. A repeat then writes nothing, and begins again only with `--overwrite` |
| A second tester: a later restore was refused for a lock, and an earlier one then loaded into open shards | The refusal opened them under its own, later start, so they ignored the earlier one | A restore fails unless every shard has closed. `no_row_is_loaded_into_shards_that_a_later_command_has_opened` shows it |

Having the shards refuse Bob's commit was not chosen, since they cannot tell it from one of the restore's own batches.

**Cost.** One more listing, scan and transaction. It needs no new format.

**Why the tests missed it.** They held a restore up with just such a lock, and never wrote under it.

**Tests.** `no_restore_begins_while_a_buyer_has_locked_one_of_its_rows_as_absent` and `a_repeat_undoes_no_sale_from_after_the_shards_have_opened`.
