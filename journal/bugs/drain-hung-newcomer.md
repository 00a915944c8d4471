# `drain-node` never ended for a new node whose disk hung

**Found by** an independent check of the operator's tools. The disk hung during the node's first copy, and the node went on answering. Its groups could make no other move meanwhile.

**Cause.** The planner called a move off only if its target was both drained and silent. And once the newcomer was a voter, the move's end waited for it to record the new members.

**Fix.** Any move to a drained node is called off. A move ends without the word of a drained member, as it does without a silent one's, if a majority has recorded the members.

**Test.** `a_new_node_whose_disk_hangs_at_any_step_of_a_move_can_be_drained`.

**Cost.** None. A copy to a drained node would have been moved away again.
