# The `accept-risk --intact` that `status` called harmless ended every hold

**Found by** an independent tester, a model. One disk was lost, one machine had rebooted, and a third was down for a while. For one shard, `status` advised `--intact`, which "loses nothing". All holds and the continuous backup then ended. 0.4.0 has it too.

**Cause.** The command reaches all of the node's waiting replicas. For another shard the disks that answered were no majority, so `--intact` turned into an unsafe recovery, and did not say so.

**Fix.** With `--intact`, a replica that lacks a majority goes on waiting while any peer is silent, and the command fails and says so. The word is then forgotten, since it was not given for the disk that comes back.
Adding `--shard` to the advice was rejected: it leaves the runbook's command unsafe.

That fix still began an unsafe recovery if every replica had answered, on the guess that no returning node can help there. A second tester pointed it out, and the guess was wrong: a node may answer from an empty folder while its true one can still be put back.
A good disk beside two empty ones now waits too.

For a while the word still began a recovery on a bad disk, or beside one that is known to be old, if every replica had answered. Refusing that had stopped five sweeps of seeds, since the simulator's operator vouched beside a true folder that was put back, which counts as old.
The exception is gone. Where the word is refused for that reason, that operator repeats the command without it, and the checks still excuse no loss.
`status` also adds `--shard` to its advice whenever the node has a waiting replica that `--intact` does not cover. That keeps the advice true on nodes of 0.4.0.
A first attempt also refused the word where a recovery had already begun at an empty replica. `status` takes that replica for a good disk, so its advice then failed for ever, in 3 of 3 runs. The word now joins such a recovery.

The story of the two empty disks passed with its planted bug, since a recovery that one replica has begun never ends. It now gives the word to all three.

**Cost.** With one good disk, the operator must leave `--intact` out, as the runbook says. Nodes of 0.4.0 behave as before.

**Why the tests missed it.** Their operator acts only once every machine that will return is up, or on one shard.

**Tests.** The stories `intact_gives_up_no_disk_that_a_majority_needs` and `intact_begins_no_unsafe_recovery_beside_two_empty_disks`, `a_word_for_intact_disks_begins_no_unsafe_recovery_beside_a_disk_that_is_known_to_be_old`, and `advice_that_loses_nothing_leaves_out_the_nodes_shards_that_would_lose`. The second half of `intact_disks_end_nothing` and three tests of old disks now need a word without `intact`.
