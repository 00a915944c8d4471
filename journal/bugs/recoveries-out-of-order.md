# Of two recoveries, the earlier could win if the operator's clock was wrong

**Found by** an independent tester, a model, by reading [repair terms](repair-terms.md).

**How it showed.** A second recovery, from another disk, was ordered from a machine whose clock was behind. When the first recovery's disk came back, its higher term won, and the commits since the second were lost.

**Cause.** One clock dated a recovery, and nothing checked it.

**Fix.** The node dates it by its own clock, and refuses the command if the operator's differs by 10 s. If both are wrong alike, [whoever has seen the first recovery](given-up-disks-serve.md) stops the second
before it serves. A further `accept-risk` then leaps past the first.

Leaping past it unasked was rejected on paper. An earlier recovery that was cut off before it finished would do the same on its return, and undo the later one.

**Cost.** An operator may have to set a clock during an outage, or run the command on the node's machine.

**Second fix.** The earlier still won if both clocks were wrong alike, and nobody who saw it was there for the second. From format 8 on [the map lists every recovery](../listed-recoveries.md). A shard's leap passes the listed one, and an unlisted one stays silent.
Two recoveries of the meta group that never met are two clusters, until the operator empties one.

**Tests.** The last two in `raft_nodes/given_up.rs`, and `a_recovery_that_was_cut_off_at_any_moment_undoes_no_later_one`. The earlier test of two recoveries had a right clock.
