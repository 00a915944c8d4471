# A moved node keeps its old zone

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

A node was started with another `--zone`. Nothing was logged, and `status` showed the old zone and called the cluster healthy. Losing the real zone then stopped 6 of 12 shards. Repeating `add-node` corrects it.

**Cause.** A zone reaches the map only through `init` and `add-node`, and `status` prints the map's.

**A possible fix.** Have the node report its zone, and the map follow it.

**Test.** `known_issues.status_shows_the_zone_that_a_node_has_moved_to`.
