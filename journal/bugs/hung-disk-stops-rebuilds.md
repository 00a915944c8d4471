# One hung disk stopped the rebuilding of another node's replicas

**Found by** an independent tester (a model), on real processes of 0.5.0.

In a zone of three nodes, one's disk hung and a second died. 45 s later 7 of the dead node's 8 replicas were still missing, although the third node had room. Without the hung disk that takes 9 s.
`status` said to wait, and never named the disk. The hung node's own replicas were not replaced either.

| Cause | Fix |
|---|---|
| The planner took every node that answers for well | A node whose WAL has synced nothing for 5 s, while a write waits, offers no space in its greeting. It counts as silent, and as dead after `--dead-after` |
| A hung node's load never grows, so it stayed the best target, and a repair waited for the best | A dead node's replica goes to the next best while two are arriving at the best. A drained node's still waits, since it would only be copied again |
| A move was called off only for a dead or drained target | A shard's leader reports how far its newcomer has come. A move that stands still for `--dead-after`, and at least 30 s, is called off, and its target is the last choice for five minutes |
| A move's end waited for every member that answers to record it, so a hung bystander could never be replaced | It waits no longer than `--dead-after`. A majority must still have recorded it, as with a silent member |
| Nothing reported it | `status`, `/ready`, `leasehold_disk_hung_seconds` and `LeaseholdDiskHung` |

## Choices

- **A hang is the lack of any sync, and not a long wait.** A slow disk with a backlog has long waits too, and moving its replicas would load it more.
- **The greeting needs no new format.** A node had never sent a report without its space, and 0.5.0 ignores one. The newcomer's progress and the line in `status` wait for format 9. The metric does not.
- **Progress is the leader's to judge.** A newcomer cannot tell a stuck copy from one that waits for its turn behind two of 12 minutes. The meta group's own move is not watched, since it has next to nothing to copy.
- **The seconds do not count while the meta leader's own disk hangs,** or the first nodes to wake from a stall of shared storage would replace the others.

**Cost.** One lock a second. A dead node's replica that goes to the next best may move again for the counts.

**Why the tests missed it.** Their disks stalled for seconds, or the hung node was drained.

**Tests.** `raft_nodes/hung_disks.rs`, `a_dead_nodes_replicas_do_not_queue_for_the_emptiest_node_but_a_drained_ones_do` and `status_and_the_metrics_name_a_hung_disk_until_it_works_again`.
