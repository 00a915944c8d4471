# `status` misled about a damaged shard's replicas

**Found by** an independent check of the operator's tools. A replica that had fallen behind the log could never catch up, and `status` named neither it nor the cure. It also said that a follower had the only current copy.

**Cause.** Once any replica reported damage, `status` spoke only of the first that did.

**Fix.** It speaks of the leader first, and says "only current copy" of no follower. It names a replica that is too far behind, and says to start that node on an empty folder.

**Test.** `a_damaged_shard_that_serves_names_its_only_copy_and_the_replica_that_cannot_catch_up`.

**Cost.** None.
