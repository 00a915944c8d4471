# One client can take every node's memory for locks (open)

**Found by** an independent tester of limits. One client filled its share on one shard after another with large holds, and 20 of 60 purchases by new clients were then refused.

**Cause.** A leader compares a client's share of its own shard with what its own node has left. Followers are charged but never asked, so other leaders' grants take a node past its limit.

**Not tried yet.** Counting shares for the whole node, followers included, and keeping a reserve that only small sharers may use. A reserve alone would not help a busy gateway, whose share is not small.

**Test.** `a_client_that_holds_nothing_finds_room_on_a_node_whose_followers_are_full` is expected to fail.
