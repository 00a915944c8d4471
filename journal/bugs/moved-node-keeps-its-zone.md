# A moved node kept its old zone in silence

**Found by** an independent tester (a model), on real processes of 0.5.0.

A node was started with another `--zone`. Nothing was logged, and `status` showed the old zone and called the cluster healthy. Losing the real zone then stopped 6 of 12 shards.

**Cause.** A zone reaches the map only through `init` and `add-node`, and nothing compared it with the node's flag.

**Fix.** `status` is unhealthy, names both zones and gives the command. The node logs it at its start, and `LeaseholdZoneDiffers` fires. `add-node` says that it has changed the zone. A node that is started with no `--zone` keeps the one that it has.

**Rejected.** Letting the map follow the flag. A mistyped zone counts as a new one, so two of a shard's replicas could move into one real zone, and nothing would be left to compare. Giving up a zone also works by clearing it in the map.
Refusing to start would turn that typo into an outage, and stop an upgrade at any node that had moved earlier.

**Test.** `a_node_that_has_moved_to_another_zone_is_named_until_it_is_added_again`.
