# A shard's restore undid deletions once its record was lost

**Found by** reading the code, and by an independent tester, which is a model.

**How it shows.** `restore --shard` brings a seat back, and Ann is refunded. An unsafe recovery of the meta group goes back to before the restore. Its repeat sells her the seat again.

**Cause.** With no record, the repeat counted as a first run.

**Fix.** Before its first row a run tells the shard which loss it is restoring, and the shard logs that. A run that finds this note and no record is refused. It cannot go on, since the snapshot that tells of deletions went with the record.

Refusing every first run after such a recovery was not chosen. Two lost disks usually cost the meta group and a shard together, and then the restore is the next step.

**What is left.** A shard that has lost nothing keeps no note. There the command is asked to bring deleted rows back, and without the record it does so once more.

**Test.** `a_repeat_undoes_no_refund_although_the_record_is_lost`, and the planted bug `shard_forgets_its_restore`.
