# An interrupted restore kept deleted keys on disk for 30 days

**Found by** an independent tester, which is a model.

**How it showed.** A restore is interrupted after it has removed its marker. Its repeat is refused, since the cluster has rows. Its snapshot's name stays, `status` says nothing, and no deletion is purged.

**Cause.** The marker said that it was unfinished, and the name was dropped in a later call.

**Fix.** One log entry ends [the record](../restore-record.md) and drops the name. Until then `status` warns, and a repeat finishes it.

**Tests.** `a_repeat_after_any_step_gives_what_one_run_would`, and the planted bug `restore_name_outlives_its_record`.
