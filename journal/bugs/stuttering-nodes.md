# Short pauses make a failover late

**Found by** an independent check of the leases' fixes. Nodes were stopped for 0.2 s in each 0.3 s, and the primary's leader and the row's each failed once. The handoff came 2.6 s after the lease, where it had taken 0.4 s.

**Cause.** [The fix for starved nodes](starved-nodes.md) makes the election timeout six times a node's usual hold-up.

**Fix.** It is three times, unless the node has stood still for a whole election timeout in the last 10 s. Starved nodes do that all the time, so they keep the long timeouts.

**Tests.** `a_leader_that_fails_after_short_pauses_is_replaced_in_time` and `a_stall_is_remembered_for_ten_seconds`.

**Measured** on a busy machine. Three nodes were stopped for about 0.2 s in each 0.3 s, and one after another for 3.5 s. The median time to the first new leader fell from 1.4 s to 0.67 s, in 24 failovers each, and no leader was deposed in between.
That build remembered a stall for 2 s. The original case with two failures was not run again. On nodes beside 70 busy loops the latest handoff of four runs was 4 to 14 s after the lease, and 6 to 34 s before the fix.

**Failed attempt.** With that memory of 2 s, two such runs had more late handoffs than before the fix. They also had more stalls, so this may have been the machine.

**Left.** The pauses themselves still delay each step of an election. Eleven of those 24 failovers took 0.7 s or more, and the longest 1.5 s.

**In the simulator.** The story command `stutter` now has this trigger. With [votes synced side by side](votes-thrown-away.md), the handoff comes 0.45 s after the lease, 1.05 to 1.65 s across one failover, and 2.2 to 2.5 s across two.
A timeout under two pauses, 0.4 s, would depose sound leaders. Going from 0.6 s to that would save 0.4 s on both, which is still too little, so I changed nothing.
`stuttering_nodes_hand_a_row_on_in_time_across_two_failovers` is expected to fail.
