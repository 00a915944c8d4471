# A restore succeeded, and left the cluster refusing reads and locks

**Found by** an independent tester, which is a model. No release had it.

**How it showed.** Two repeats of a continuous backup's restore overlapped. The one that began first took the marker over last, and exited with 0. Reads still failed as `damaged`, and no repeat was accepted.

**Cause.** The marker went to whoever locked it last, while the shards obey the command that began last. So they ignored the end of the [replay](unfinished-restore-shows-old-versions.md).

**Fix.** A command does not take the marker from one that began later. A marker that is put back from a copy gets the time when its command began, or that command would refuse its own.

**Cost.** The earlier command fails even if the later one has died, and must be run again.

**Why the tests missed it.** Their repeats took over in the order in which they began.

**Test.** `a_run_that_wakes_after_its_repeat_has_ended_undoes_nothing` and `no_row_is_loaded_into_shards_that_a_later_command_has_opened`. With [the record](../restore-record.md), a run's owner is a timestamp from its claim, so whoever claims last is the latest.
