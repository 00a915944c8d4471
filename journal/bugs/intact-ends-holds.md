# The `accept-risk --intact` that `status` called harmless ended every hold

**Found by** an independent tester, a model. One disk was lost, one machine had rebooted, and a third was down for a while. For one shard, `status` advised `--intact`, which "loses nothing". All holds and the continuous backup then ended. 0.4.0 has it too.

**Cause.** The command reaches all of the node's waiting replicas. For another shard the disks that answered were no majority, so `--intact` turned into an unsafe recovery, and did not say so.

**Fix.** With `--intact`, a replica that lacks a majority goes on waiting while any peer is silent, and the command fails and says so. The word is then forgotten, since it was not given for the disk that comes back.
Adding `--shard` to the advice was rejected: it leaves the runbook's command unsafe.

If every replica has answered and most disks are known to be bad, `--intact` still begins an unsafe recovery. No returning node can help there, and 0.4.0's `chaos` relies on it.

**Cost.** With one good disk and a machine that stays down, the operator must leave `--intact` out, as the runbook says. Nodes of 0.4.0 behave as before.

**Why the tests missed it.** Their operator acts only once every machine that will return is up, or on one shard.

**Tests.** The story `intact_gives_up_no_disk_that_a_majority_needs`. The second half of `intact_disks_end_nothing` and three tests of old disks now need a word without `intact`.
