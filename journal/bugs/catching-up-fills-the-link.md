# A node that returns fills its links, and may never catch up

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

A node had missed 60 MB, and the load needed a quarter of its link of 100 Mbit/s. After 61 s it had been sent 733 MB of a log of 244 MB, and was still behind.
On links of 60 Mbit/s that the load filled to two thirds, one restart refused up to 144,000 transactions, and handoffs took up to 45 s. 0.4.1 does both.

**Cause.** The first was confirmed with a patch, and the others by counting bytes.

1. If a follower has acknowledged nothing between two heartbeats, its leader sends the whole window again (`node/src/raft/followers.rs`). The windows' own queue is enough for that.
2. Catching up is paced by `--copy-rate-mib`, never by the link (`raft/catch_up.rs`). It takes most of the link from the follower that commits wait for.
3. A probe with a large entry is queued again with every heartbeat (`transport/pieces.rs`).
4. Each repeated question about a committed transaction is answered with its values again (`shard/src/status.rs`).

**A possible fix.** Repeat nothing that an unbroken connection still holds, and give old entries only what the link has to spare. With a later rewind the first node was healthy after 7 s and 82 MB. Patching 1 and 3 did not cure the second scene.

**Tests.** `a_node_that_returns_catches_up_as_fast_as_its_link_allows` and `a_node_that_returns_delays_nobody_on_links_that_the_load_fits`.
