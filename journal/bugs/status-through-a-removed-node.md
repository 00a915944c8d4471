# `status` reported an outage through a removed node

**Found by** an independent check of the operator's tools. The only endpoint was a node that had been removed and still ran. After a second replacement `status` said that shards had no leader, and `drain-node` never ended.

**Cause.** The commands took the map from the endpoints alone, and a removed node's map stands still. They fetched the members' newer maps and ignored them.

**Fix.** They follow the newest map of the same cluster that any node has, as the nodes do.

**Test.** `a_removed_node_that_still_runs_leads_to_the_present_map`. Its first form waited for the node to log its removal, which one that ran throughout need not do, so it failed for the wrong reason.

**Cost.** One more round of questions, when a newer map names nodes that were not asked.
