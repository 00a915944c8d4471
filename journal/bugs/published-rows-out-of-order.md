# Published rows landed below their client's earlier commits

**Found by** an independent tester, which is a model, on real processes.

**How it showed.** Through one gateway, a commit was acknowledged, and then a basket published a seat. In two of three baskets the seat had the lower timestamp, so the feed gave it first, and a snapshot showed it alone.

**Cause.** The shard's own commit writes those rows, and knew only the basket's start timestamp. Nor did the client learn its timestamp, so the next commit could land below it. And it waited only 0.2 s for a silent oracle, where a commit waits out an election.

**Fix.** The request carries the client's floor and patience, as [a commit's](../commit-order.md) does, and waits for the oracle by the same rule. The answer has the timestamp. A resumer's new, changed and withdrawn rows get the floor too.
A gateway's client sends its process's last commit with such a detach, as with a commit, and counts the answer's timestamp.

**Cost.** It takes format 9. A detach that publishes now waits for an election of the meta group, and in a longer outage up to 0.4 s in place of 0.2.

**Tests.** The stories `rows_are_in_order_with_their_clients_commits` and `a_first_detach_waits_for_the_oracle_as_a_commit_does`, and the conformance case `rows_are_in_order_with_commits_through_another_gateway`. The seeds' judge of order had left the shards' own commits out, and now has them. `chaos` looks at the snapshots on either side of a detach.
