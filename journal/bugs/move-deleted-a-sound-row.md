# A move deleted the only sound copy of a row

**Found by** an independent check of the fixes for damaged stores. One replica was damaged in row A and two in row B, so both could be read. After `add-node` the balancer moved the first one. The newcomer got another's files, and B was then on no disk.
[Replacing a dead machine](dead-machine-of-a-damaged-shard.md) had opened the same way to a shard with two survivors.

**Cause.** Whichever replica was the last to fail at a snapshot sent its damaged files to the learner. The move then deleted a store that was damaged elsewhere.

**Fix.** A learner gets damaged files only from the voter that it replaces, unless that is dead and drained. A leader that can give no snapshot transfers the group to that voter, which keeps its store once no peer has rebuilt it.
An empty voter gets a copy first, as before, and passes that on. A leader whose map is older than its members sends a learner no files.

**Weighed on paper.** Leaving the move waiting. A group has one move at a time and a node takes two, so that would have blocked drains, the replacement of dead machines and other shards' moves.

**Tests.** `balancing_deletes_no_only_sound_copy_of_a_row`, `draining_a_live_node_deletes_no_only_sound_copy_of_a_row` and `a_dead_machine_is_replaced_after_a_balancing_move_of_a_survivor`.

`a_dead_machine_of_a_damaged_shard_is_replaced` asked that the newcomer's store be open at the instant of the removal. A replica closes it for 5 s on meeting the damage, and that now fell on this instant. The test
asks instead that all rows be on the newcomer's disk then, and that the store open within 10 s.

**A failed attempt.** A row that is sound on only one replica was unavailable for over 12 s in one story, while the replicas took turns. Letting those that had had their turn stand last did not help there, and
kept a shard with an unreadable verdict down for longer. It was taken back.

**A regression,** found by an independent check of this fix. A leaving replica that had reopened its store at any earlier time sent its damaged files, although both peers were sound. No row was lost. Only a reopening during
that move counts now, as `a_move_copies_no_damage_while_a_peer_is_sound_although_a_rebuild_was_once_cut_short` shows.

**The rest of that regression.** A check confirmed on real processes that a reopening in the minute before the move still counted, since a store was kept for that minute whatever its peers had. Reading found three more ways to the same copy.
Each took a kept store for a sign that the peers had tried and failed.

| Way | Fix | Test |
|---|---|---|
| The leaving replica had just reopened its store | In a move, a replica whose snapshot fails gives up its store once more, if a follower has one | `a_move_copies_no_damage_just_after_a_rebuild_was_cut_short` |
| Another had, and passed the shard to a damaged leaver before the sound third had led | The same | `a_move_copies_no_damage_past_one_sound_replica_just_after_anothers_rebuild_was_cut_short` |
| The rebuild was cut short during the move | A reopening counts only under a leader | `a_move_copies_no_damage_if_a_rebuild_is_cut_short_during_it` |
| A snapshot had failed just before the move | That failure allows no files for the move, unless the store was the last. The leader tries its rows again after its minute of rest | `a_move_copies_no_damage_that_stopped_a_snapshot_just_before_it` |

The rule on whose files a newcomer may get is unchanged, so no further row can be lost. In the last case the move waits for up to a minute. Where every replica is damaged, a move takes a further round of closed stores:
the median rose from about 5 s to 10 s in 331 random stories. On real processes the first way copied damage in 3 of 3 runs without the fix, and in none of 3 with it.

**Cost.** None without damage, and not timed. With it, a move takes a further change of leader. It waits if the leaving replica's store is too old to catch up or does not open, until that node is emptied, or dead and drained.
`a_move_that_waits_for_an_unusable_store_ends_once_that_node_is_emptied` shows both waits, and that emptying the node ends them.

**Still open.** [A newcomer that is wiped](newcomer-wiped-in-a-move.md), and [the wait for the right replica's turn](turns-of-damaged-replicas.md).
