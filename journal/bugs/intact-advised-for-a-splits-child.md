# `status` advised `--intact` for a split's child that had lost two disks

**Found by** an independent tester (a model), once, on real processes of 0.5.0. Another did not see it in five runs. It showed at the first try when all nodes were stopped as soon as one had logged the child's birth, and the other two were wiped.

`status` said that `accept-risk --shard 1 --intact` "goes on and loses nothing". Commits that only the two wiped disks had were gone whatever the operator did.
By the code, the nodes would have waited for the missing replicas and then refused that word, so the advice itself lost nothing more.

**Cause.** While a split is under way, a child's replica comes only from its node's replica of the parent. The wiped nodes had none to report, and `status` took a replica that said nothing for one with a good disk.

**Fix.** Such a replica has the disk of the parent's replica on its node. Counting it as lost was rejected: after a plain reboot of all three, that would advise an unsafe recovery where `--intact` is enough.

**Test.** `nobody_is_advised_to_vouch_for_the_child_of_a_split_whose_parent_has_lost_most_disks`.
