# An idle client was shut out once every node had been replaced

**Found by** an independent check that tried other systems' bug reports. Each machine was removed and added again at its old address, and a client that had made no call meanwhile failed for good.

**Cause.** The client used its endpoints once. It asked for later maps only of the nodes in its old one, by their numbers, which no longer existed.

**Fix.** When a dial fails and no node of the map is connected, it asks the endpoints and that address for the map, at most once a second. A map of another cluster is ignored.

**Test.** `a_client_that_was_idle_while_every_node_was_replaced_finds_the_new_ones`.

**Cost.** A few more dials while a cluster is down.
