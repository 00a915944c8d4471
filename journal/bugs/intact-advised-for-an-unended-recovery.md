# `status` advised a command that always fails

**How it showed.** A recovery was cut off, another had ended, and the group had no leader. For the first one's disk `status` advised `accept-risk --intact`, which that replica refuses.

**Cause.** The advice to empty the folder was given only beside a leader. Without one, any replica that waits for an operator with a store was taken for a rebooted machine.

**Fix.** It gives the runbook's advice then too, with the folder moved aside, since no leader shows that it can be spared.

**Test.** `nobody_is_advised_to_vouch_for_a_recovery_that_never_ended`.
