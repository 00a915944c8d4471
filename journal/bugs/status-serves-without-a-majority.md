# `status` said "serving" of a shard that could commit nothing

**Found by** an independent tester, which is a model. One node was down, and another had no room for the snapshot that it needed. Every read failed, but `status` exited with 0 and advised waiting. 0.4.0 has it too.

**Cause.** A follower that waits for a snapshot answers its leader, which so stays in office. `status` took a leader for service.

**Fix.** A shard does not serve if the voters that are up and need no snapshot are a minority. `status` then exits with 1, and names both cures.
A second tester showed that a replica words its wait differently after a reboot. That counts too.

**Not changed.** The metric `leader` is still 1, which is true. The alerts for the process that is down, the recovering replica and the disk do fire.

**Test.** `a_leader_whose_only_follower_lacks_a_snapshot_does_not_serve`, seen to fail without the new advice.
