# A hole ends up on all three replicas although only two were damaged

**Found by** `the_promises_hold_while_files_are_damaged`, which failed in about 1 of 42 runs of a debug build.

**How it showed.** `leasehold chaos --secs 10 --seed 11 --tasks 3 --faults rot-two --spare-coordinators` flips bytes in two replicas of each shard, and kills a node. `scrub` then found one row's range lost on all three.

**Cause.** Two replicas had lost the same old version of a row, and no read had met it. The sound replica was down for 3 s. That run keeps little log, so the others trimmed what it lacked.
They found their damage once it was back. The row had changed meanwhile, so the old store could not vouch for it, and a snapshot with the hole replaced that store. With default settings the absence must outlast 128 MiB of log.

**Fix.** A replica scrubs its store before it trims log that a peer lacks, once for each absence. A hole that it finds keeps the log, as before. Moves already waited for a scrub, for the same reason.

The first fix missed splits, as an independent tester, a model, showed. A replica that died before it applied a split reaches the child only through the parent's log, and the parent trimmed that.
Now a parent that is about to trim past a peer has its heirs on that node scrub, and keeps its log while they keep theirs. An heir that all its members have acknowledged asks for nothing.

A damaged or purged part of the WAL is still trimmed at once. Keeping the first would cost the node all its logs at a restart, and keeping the second would break the promise of erasure.

| Also considered | Why not |
|---|---|
| Always keep 128 MiB, whatever `--checkpoint-kib` says | It hides the loss from the test, and leaves it in longer absences. |
| Let an old store give a changed row's earlier versions | It does nothing for verdicts, which no change record names. |

**Cost.** A long absence makes the other replicas read their stores once, at up to 400 MiB/s a node, and their logs grow meanwhile. A disk that has used up half its reserve does not wait, since a scrub needs room to end.
Damage that strikes both replicas after that scrub still leaves only a store that is not current.

**Why the tests missed it.** The simulator's seeds never damage one range on two replicas, and the scripted tests scrubbed before the log was trimmed, or damaged the rows afterwards.

**Test.** `the_log_is_kept_for_an_absent_replica_although_nobody_has_met_the_damage_that_it_can_mend`, `a_parent_keeps_its_log_for_a_replica_that_has_missed_the_split_and_can_mend_the_child`, and the planted bug `trim_does_not_scrub`.

## What is open

In these cases the sound replica still cannot catch up, so a row that its old store cannot vouch for fails as damaged. Each test first mends the row without its trigger, and is then expected to fail.

| Trigger | Cause | Test |
|---|---|---|
| Both others' WALs are damaged or purged | `trim_damaged_log` asks for no scrub, and keeps no log for a hole. | `a_damaged_or_purged_wal_costs_no_row_that_an_absent_replica_can_mend` |
| Both others' disks are exhausted | They trim without the scrub. | `exhausted_disks_cost_no_row_that_an_absent_replica_can_mend` |
| It has missed a split, and the child's other replicas leave the parent's nodes | A parent hears only of heirs on its own node. | `a_parent_keeps_its_log_for_a_replica_that_can_mend_a_child_on_other_nodes` |
| It has missed a split and counts as dead, and there is a spare node | The child's move waits for it, but the parent's does not. Its store is then no member of the parent, and gets no log. | `a_parent_does_not_move_away_from_a_dead_replica_that_can_mend_the_child` |

The last was found in the simulator while the third's test was written. In both, the child's change log is damaged too, and the old store is kept as an older copy.
