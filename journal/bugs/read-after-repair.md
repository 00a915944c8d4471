# A read just after `accept-risk` failed as too old

**Found by** CI, in `an_empty_disk_and_an_unproven_one_wait_for_an_operator`. It then failed 19 times of 60 on four loaded cores.

**Cause.** A repaired shard now refuses every snapshot from before the repair's end. The command returned as soon as the node had taken the operator's word, and the meta group could serve
before the shard did. So the next command's snapshot was sometimes too old already.

**Fix.** The command waits up to 10 s for the groups to serve, and says whether they do. The shard cannot accept such a snapshot instead, since it looks like one that saw the lost entries.

**Tests.** That one, which only gained a line that prints the error, and `only_an_explicit_yes_accepts_the_risk_of_an_empty_disk`.

**Cost.** The command takes 10 s where the repair needs it on another node too.
