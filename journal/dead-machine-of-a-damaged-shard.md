# A damaged shard's dead machine cannot be replaced

**Found by** an independent tester of the repairs' fixes. All three replicas had the same damaged files, and the leader's machine died. A new node had no copy after 150 s, and `remove-node` was refused.

**Cause,** by reading. Damaged files are offered only while every voter is live. The dead one stays a voter until the new node has its copy.

**Open.** No fix was tried. The shard serves from two disks.

**Test.** `a_dead_machine_of_a_damaged_shard_is_replaced` is expected to fail.
