# After a rebuild one region sold alone

**Found by** an independent tester (a model), on real processes. Region a was away past `--dead-after`, and returned. Before the replicas had moved back, region c was cut off and then lost. It had gone on selling, and 162 of 180 acknowledged sales went with it.

**Cause.** The planner rebuilt a's replicas in c, which then had two of every group's three voters. That was by design, and a story asserted it. The seeds lose a zone, but never destroy one.

**Fix.** [No move gives a zone a majority](../no-zone-commits-alone.md), which has the cost. The seeds now judge every move that a map begins.

**Tests.** `neither_the_death_nor_the_drain_of_a_zone_gives_another_a_majority` and the three after it, the story `p1_no_zone_commits_alone_after_another_was_away_for_long`, and `a_lost_zones_replicas_move_into_another_only_once_its_nodes_are_removed`. The planted bug is `one_zone_commits_alone`.
The tester's own script waits for the rebuild before it judges, so it can no longer reach its verdict.

**A second tester broke the fix.** Two zones of four that were drained together never emptied, and could not be given up, since that was offered only with exactly three. It is now offered whenever under three zones stay. The test is `two_zones_of_four_can_be_given_up_together`.
That tester also ran the first scene without its wait: none of 56 sales was lost.
