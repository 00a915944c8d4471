# A hole ends up on all three replicas although only two were damaged

**Found by** `the_promises_hold_while_files_are_damaged`, which failed in about 1 of 42 runs of a debug build.

**How it showed.** `leasehold chaos --secs 10 --seed 11 --tasks 3 --faults rot-two --spare-coordinators` flips bytes in two replicas of each shard, and kills a node. `scrub` then found one row's range lost on all three.

**Cause.** Two replicas had lost the same old version of a row, and no read had met it. The sound replica was down for 3 s. That run keeps little log, so the others trimmed what it lacked.
They found their damage once it was back. The row had changed meanwhile, so the old store could not vouch for it, and a snapshot with the hole replaced that store. With default settings the absence must outlast 128 MiB of log.

**Fix.** A replica scrubs its store before it trims log that a peer lacks, once for each absence. A hole that it finds keeps the log, as before. Moves already waited for a scrub, for the same reason.

The first fix missed splits, as an independent tester, a model, showed. A replica that died before it applied a split reaches the child only through the parent's log, and the parent trimmed that.
Now a parent that is about to trim past a peer has its heirs on that node scrub, and keeps its log while they keep theirs. An heir that all its members have acknowledged asks for nothing.

| Also considered | Why not |
|---|---|
| Always keep 128 MiB, whatever `--checkpoint-kib` says | It hides the loss from the test, and leaves it in longer absences. |
| Let an old store give a changed row's earlier versions | It does nothing for verdicts, which no change record names. |

**Cost.** A long absence makes the other replicas read their stores once, at up to 400 MiB/s a node, and their logs grow meanwhile. A disk that has used up half its reserve does not wait, since a scrub needs room to end.
Damage that strikes both replicas after that scrub still leaves only a store that is not current.

**Why the tests missed it.** The simulator's seeds never damaged one range on two replicas, and the scripted tests scrubbed before the log was trimmed, or damaged the rows afterwards.
The seeds now do, about 1,350 times in 750 runs. They no longer excuse a loss beside an old store if the damage struck while all replicas were up and level.

**Test.** `the_log_is_kept_for_an_absent_replica_although_nobody_has_met_the_damage_that_it_can_mend`, `a_parent_keeps_its_log_for_a_replica_that_has_missed_the_split_and_can_mend_the_child`, and the planted bug `trim_does_not_scrub`.

## Four more ways to lose the log

All had one cause: something cut the absent replica off from the log without asking the scrub.

| Trigger | Fix | Test, which failed first |
|---|---|---|
| A purge of the WAL | It waits as any trim does. | `a_purged_wal_costs_no_row_that_an_absent_replica_can_mend` |
| Damage anywhere in the WAL made every shard trim all up to that segment | The WAL copies forward what still reads. Only a shard whose own entry is hit trims, and only that far. | `damage_costs_only_the_entries_up_to_the_one_that_it_has_hit` |
| An exhausted disk skipped the scrub, which "needs room" | It needed only 2 MiB, for the manifest, and now ends without that. The exception is gone. | `exhausted_disks_cost_no_row_that_an_absent_replica_can_mend`, `a_scrub_ends_on_a_disk_that_has_no_room_at_all` |
| The parent replaced a dead replica that had missed a split | The move waits for the heir's scrub and holes. If the parent's leader has no store of the child, it waits until the child has replaced that node, or its own log is past the split. | `a_parent_does_not_move_away_from_a_dead_replica_that_can_mend_the_child` |

**Cost.** While a hole waits for an absent node, the others' WALs are not purged, and a parent whose split that node missed stays on it. `drain-node` ends both.
An exhausted disk gets the log's room back one scrub later. Retiring a damaged segment copies the needed log before it, at up to 64 MiB a second.

## What cannot be mended

A stale copy cannot stand in for the log. Take two runs that differ only in one write to the row during the absence. If the row, and every log entry and change record of that write, is lost on both other replicas,
all three disks are the same in both runs. So any answer is wrong in one of them. The older copy is [kept and named](../older-copies.md), and the row fails as damaged.

| Trigger | Why it stays | Test |
|---|---|---|
| On both others, one of the shard's own entries that the absent replica lacks is damaged too. On a nearly full disk, any damage to the WAL does | If it is the row's entry, no copy of that write is left. If the two are different entries, the logs together have it, but a log cannot have a gap, and a damaged segment that is kept costs the node all its logs at a restart. | `a_row_whose_last_write_is_lost_with_the_log_is_damaged_and_its_older_copy_is_kept` |
| Both others move or trim, after a scrub that finds nothing, and are damaged afterwards | A log cannot be kept for ever against damage that has yet to happen. | `a_childs_row_is_damaged_and_its_older_copy_is_kept_once_the_other_replicas_have_moved` |

**A wrong guess.** The second was blamed on the parent, which trimmed its log without hearing of an heir on other nodes. With the parent's log kept, the replica applied the split and the row was still lost:
the child's logs began at entries 33 and 37, from their snapshots, and it needed entry 29. That change was taken out again.
