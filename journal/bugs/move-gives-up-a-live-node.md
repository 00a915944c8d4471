# A move deletes the last sound copy on a node that only the leader cannot reach

**Open.** No fix was tried: it was found too late to check one.

**Found by** the simulator's `sick` seed 51001213, which lost verdicts and change records. A scripted simulation then lost rows. It has not been run on real processes.

**How it shows.** Two replicas have lost the same rows. The third is cut off from the leader alone for longer than `--dead-after`, and is drained.
The move deletes its store while the other follower is still mending from it. Reads of the rest are `Damaged`, also after the cut has healed.
Of 3,000 damaged rows, some were lost. Ten were mended in time, unless the drained node was also down for 2.5 s. Without the cut, the rows survived in each case.

**Cause,** by reading. `watch_move` releases the leaving store once `is_given_up` holds for its node. That asks only whether it is drained and whether the leader's node has heard from it, not whether another replica has.

**Test.** `a_move_keeps_the_last_copy_on_a_drained_node_that_only_the_leader_cannot_reach` is expected to fail.
