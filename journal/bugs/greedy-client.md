# One client could take every node's memory for locks

**Found by** an independent check of limits. One client filled its share on one shard after another with large holds, and 20 of 60 purchases by new clients were then refused.

**Cause.** A leader compared a client's share of its own shard with what its own node had left. The share began anew on each shard, and followers were charged but never asked,
so other leaders' grants took a node past its limit.

**Fix.** Each of three parts closes a way that the others leave open.

| Part | Without it | Test |
|---|---|---|
| A share counts on all of a node's replicas | One client halves what is left on each shard, until only the smallest requests fit | `a_clients_share_counts_on_all_the_shards_of_a_node_until_it_is_freed` |
| Replicas tell each other what their nodes have left | In a large cluster, leaders that have no other shard in common overfill a follower that they share | `a_leader_grants_no_more_than_its_followers_have_room_for` |
| Clients that hold little have a reserve | A node that is full for any reason, such as elections that double its tables, refuses everybody | `a_client_that_holds_nothing_finds_room_on_a_node_whose_followers_are_full`, `the_reserve_has_a_bound_too` |

A first draft had only the reserve, with shares counted for each shard. That would have refused a newcomer's one large value, and left followers unbounded.

The fix at first counted the asking transaction's own locks on other shards. An independent check found a lone one refused at 260 MiB of keys, which had worked before. They are now left out
(`a_transaction_is_not_refused_for_what_it_holds_itself_on_other_shards`).

The two new bytes in each message changed the simulator's draws, and `a_bulk_load_on_narrow_links_deposes_nobody` failed. It drew the size of its burst, and got 18 MB, which its link
cannot carry three times within the timeout. It now sends the 13 MB that was its mean, all at once.

**Cost.** One client now gets a third to a half of a node's memory for locks in all, where it got that much on its first shard. The reserve may take a node an eighth past its limit.
The smallest node of a shard sets the limit for large clients. A message between replicas is two bytes longer. A leader takes a mutex only for shares of 64 KiB or more, or when its node is half full.
