# One cut link to the meta leader stopped receipts

**Found by** an independent tester, a model, on six real nodes. No release had it.

**How it showed.** Only the link between the meta leader and one of a shard's replicas was cut. Another replica died, and 7 s later one of the two that were left lost power. After its boot the shard waited for an operator, in 4 of 4 runs.

**Cause.** [An attempt to end bonds sooner](bonds-outlast-the-meta-group.md) gave no receipts unless the meta leader had greeted the node within 2 s. Greetings are not relayed, so a cut link looked like an outage.

**Fix.** That rule is gone, and receipts are given as in 0.4.0. So a power cut during a real outage of the meta group needs no operator either.

| Not built | Why |
|---|---|
| The meta group's followers pass its leader's greeting on | An outage would be noticed later, and routing would take the hint for a working link |
| A replica that misses a greeting asks the meta group, through helpers | Those questions back off in a large cluster, so an answer need not come within 2 s |

Both would still leave the power cut during an outage to an operator.

**Cost.** A bond again lasts through an outage of the meta group, which is [an open bug](bonds-outlast-the-meta-group.md#what-is-open). The simulator's checks excuse that for as long as they did in 0.4.0.

Those bonds' cancellations now come on top of the questions that log boots. `a_restart_of_every_node_does_not_swamp_the_meta_group` counted 4,726 messages, and allows 3,690.
So above 12 shards, a replica that has rejoined backs off four times as far in asking to log its boot, to once a second at 60 shards. That leaves 2,881.

**Why the tests missed it.** The rule's tests stopped or cut off the meta group, and none cut a single link to it.

**Tests.** `a_power_cut_beside_a_dead_peer_needs_no_operator_although_a_link_to_the_meta_leader_is_cut` and `a_power_cut_beside_a_dead_peer_needs_no_operator_although_the_meta_group_was_down`.
