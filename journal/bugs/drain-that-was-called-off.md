# `drain-node` said that a drain goes on, after `add-node` had called it off

**Found by** an independent tester (a model), on real processes of 0.5.0. The waiting command failed after 30 s with "The drain goes on by itself once it can".

**Cause.** It looked only at the count of the node's replicas.

**Fix.** It fails once the map no longer has the node as draining, and says why.

**Test.** `a_drain_that_is_called_off_says_so`.
