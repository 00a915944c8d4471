# `drain-node` hung for a node that died while it was being filled

**Found by** an independent check that tried other systems' bug reports.

**Cause.** A move was called off only once its target had been silent for `--dead-after`.

**Fix.** Also when it is silent and draining. A live target finishes its move, and is drained afterwards as before.

**Test.** `a_move_to_a_silent_node_is_called_off_once_that_is_drained`.

**Cost.** None.
