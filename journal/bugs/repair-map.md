# A map that was given up replaced the cluster's

**Found by** an independent check of the operator's tools.

**How it showed.** The good disk had missed several changes of nodes. After the repair a new machine got a number that a given-up
one had. When that one booted, every node took its map, and the new machine vanished from the cluster.

**Cause.** Maps are ordered by their epoch, and a repair raised neither that nor the last node number.

**Fix.** The map stands still until every shard's leader has answered and the meta leader has the newest of their maps. Then
both numbers leap. Any sooner, an old map would beat the survivors' newer one, and they would delete their replicas.

**Tests.** `a_map_that_was_given_up_replaces_no_later_one` and `an_old_map_does_not_beat_the_survivors_newer_one`.

**Cost.** Nodes that are added after a repair of the meta group have numbers of eight digits or more. None can be added or drained until it has ended.
