# `status` blamed the network while a repair waited

**Found by** an independent check of the operator's tools.

**How it showed.** After `accept-risk` on the meta group, text `status` said that no leader had been elected. Only the JSON named the shard
that the repair waited for.

**Cause.** A leader that waits counts as recovering, so its group had two ready replicas and no leader. That case was matched first.

**Fix.** A repair's own reason comes first. **Test.** `status_names_the_group_that_an_unsafe_recovery_waits_for`. **Cost.** None.
