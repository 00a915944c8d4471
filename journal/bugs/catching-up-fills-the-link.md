# A node that returned filled its links, and might never catch up

**Partly open. Found by** an independent tester (a model), on real processes of 0.5.0.

A node had missed 60 MB, and the load needed a quarter of its link of 100 Mbit/s. After 61 s it had been sent 733 MB of a log of 244 MB, and was still behind.
On links of 60 Mbit/s that the load filled to two thirds, one restart refused up to 144,000 transactions, and handoffs took up to 45 s. 0.4.1 does both.

**Cause.** The first was confirmed with a patch, and the others by counting bytes.

1. If a follower has acknowledged nothing between two heartbeats, its leader sends the whole window again (`node/src/raft/followers.rs`). The windows' own queue is enough for that.
2. Catching up is paced by `--copy-rate-mib`, never by the link (`raft/catch_up.rs`). It takes most of the link from the follower that commits wait for.
3. A probe with a large entry is queued again with every heartbeat (`transport/pieces.rs`).
4. Each repeated question about a committed transaction is answered with its values again (`shard/src/status.rs`).

No seed showed it, since their links have no limit of rate.

**Fix.** [An entry is repeated only when the follower says that it lacks it](../nothing-twice.md), and one window for each peer gives old entries what the link has to spare. That ends causes 1 to 3. Cause 4 is as it was.
The first scene is healthy after 7 s and 85 MB. The second passes in the simulator.

**Cost.** A probe that is really lost takes a round trip more. Where the load leaves a link no room, a follower that nobody waits for does not gain.

**Tests.** `a_node_that_returns_catches_up_as_fast_as_its_link_allows` and `a_node_that_returns_delays_nobody_on_links_that_the_load_fits`.

## Open

On real processes the second scene still fails. In the one run that got as far, on a machine with a load of 90 to 110, 77,215 were refused, and the first 3 handoffs of 12 were late, by up to 8 s. The other nine were on time.
Three more runs, one of them without the fix, could not carry the load even before the node returned. So the machine may account for some of it. Cause 4 is the next suspect: the simulated transactions stay on one shard, and carry nothing.
