# A repeat of `restore --shard` undid a refund

**Found by** an independent tester, which is a model.

**How it showed.** The answer to the restore's last call is lost, so the command says to run it again. The repeat brings back a row that was deleted during the first run.

**Cause.** That call dropped the snapshot's name, which was all that told a repeat from a first run.

**Fix.** [The record](../restore-record.md) says that it has ended, and which loss it has made good. A repeat writes nothing until the shard loses more. A name whose week is up now stays as `lost`, where it used to vanish and allow a first run.

**Tests.** `a_repeat_after_any_step_undoes_no_refund_and_brings_back_only_lost_rows`, `a_restores_name_outlasts_its_time_as_lost`, and the planted bug `restore_forgets_its_end`.
