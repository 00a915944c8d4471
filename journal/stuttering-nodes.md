# Short pauses make a failover late

**Found by** an independent tester of the leases' fixes. Nodes were stopped for 0.2 s in each 0.3 s, and the primary's leader and the row's each failed once. The handoff came 2.6 s after the lease, where it had taken 0.4 s.

**Cause.** [The fix for starved nodes](starved-nodes.md) makes the election timeout six times a node's usual hold-up.

**Open.** That fix stays, since without it handoffs on starved nodes were minutes late. No other was tried.

**Test.** `a_leader_that_fails_after_short_pauses_is_replaced_in_time` is expected to fail.
