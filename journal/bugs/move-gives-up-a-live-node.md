# A move deletes the last sound copy on a node that only the leader cannot reach

**Found by** the simulator's `sick` seed 51001213, which lost verdicts and change records. A scripted simulation then lost rows. It has not been run on real processes.

**How it showed.** Two replicas had lost the same rows. The third was cut off from the leader alone for longer than `--dead-after`, and was drained.
The move deleted its store while the others were still mending from it. Of 3,000 damaged rows, some were lost. Ten were mended in time, unless the drained node was also down for 2.5 s.

**Cause.** A store is given up once its node is drained and dead. A node counted as dead if nothing had come from it directly, even while its relayed messages arrived.
`abandon-range` and the wait for a lender's log used the same test.

**Fix.** Relayed messages count too. Two followers have nothing to relay, so a node that has been silent for half of `--dead-after` is also asked for an answer each second, through the nodes that share a shard with both.
The question is a link's trial, which 0.4.0 answers too. The planner still goes by direct messages, so replicas leave a node that the meta leader cannot reach.

Asking only whether the leaver answers the leader's probes would have been simpler. But a restart of 3 s would then have cost the store.

**Cost.** A few small messages a second for each dead neighbour.

**Why the tests missed it.** Their drained nodes were either reachable or down.

**Tests.** `a_move_keeps_the_last_copy_on_a_drained_node_that_only_the_leader_cannot_reach`, `a_follower_gives_up_no_drained_node_that_others_hear_once_it_leads`, and the planted bug `relayed_node_is_dead`.
