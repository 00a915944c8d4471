# A damaged shard's dead machine could not be replaced

**Found by** an independent check of the repairs' fixes. All three replicas had the same damaged files, and the leader's machine died. A new node had no copy after 150 s, and `remove-node` was refused.

**Cause.** Damaged files were offered only while every voter was live. The dead one stays a voter until the new node has its copy.

**Fix.** A voter is no longer waited for once an operator has drained it and it has been silent for `--dead-after`. It takes both, since its store may be the only sound one, and is deleted after the move. A machine that is only
dead may come back, and one that is only drained may be rebooting. If it returns during the copy, that is called off.

**A second cause.** Calls that reached the damage made the leader give way every 5 s, and the next one began the copy anew. A leader that is sending its files now stays.

**Tests.** `a_dead_machine_of_a_damaged_shard_is_replaced`, `damaged_files_replace_no_machine_that_is_only_dead_or_only_drained`, `a_copy_of_damaged_files_is_called_off_if_the_dead_machine_comes_back` and
`calls_that_reach_damage_do_not_interrupt_a_copy_of_its_files`. On real processes with `--dead-after 10s` the machine was removed after a minute, and without the fix not in 170 s.

**Cost.** None without damage. During such a copy, a row that only another replica can read is unavailable.
