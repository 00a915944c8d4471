# `accept-risk` gave up a good disk whose node was running

**Found by** an independent tester (a model), on real processes. One node started empty and one on an old copy, cut off from the third for 6 s. `status` reached all three and advised `accept-risk`. The good disk was then rebuilt from the old copy, and a sale that had been on all three read as free.

**Cause.** A replica gives up whoever it has not heard since its start. The command asked only that node, although it could reach the other.

**Fix.** A waiting replica says which listed peers it does not hear. The command waits up to 10 s for any of those that answers it and has a log, and then refuses, naming both nodes. Stopping that node is the way to give it up.
The peers are named in the replica's sentence, and not in a new field, so the fix does not wait for `finalize`.

**Test.** `no_unsafe_recovery_gives_up_a_node_that_is_running_but_cut_off`. The simulator's operator sends the request itself, and only once the cuts have healed.

**A second tester broke the fix.** An old copy's map lacks a node that was added since, so the copy did not name it, and the command surveyed only that map. It now surveys the operator's endpoints too, and takes any replica that the node's own map lacks for unheard. The test is `nor_one_that_was_added_after_the_old_copy`.
