# Opening watches starved the nodes, and holders lost their leases

**Found by** an independent tester, which is a model: 20 of 20 holds with leases of 2 s were lost as 256 idle watches opened on 1,024 shards, in one run of four. [An earlier fix](watches-bury-signs-of-life.md) had cured the gateway's side.

**Reproduced** by starting the cluster freely, and only then pinning its three nodes, the gateway and the clients to two cores, beside 14 busy loops. Pinned from the start, the shards never got leaders. With 0 or 6 loops no lease was lost, but only 90 and 58 watches opened in 22 s.

**Cause.** The gateway was nearly idle. It was the nodes that the watches overloaded, until they were held up for seconds and lost their leaders.

1. Each new watch asked every shard by itself: 262,144 calls. An opening that timed out was repeated, so that never ended.
2. A call that took over 50 ms gave up its place in line. So the slower the nodes, the more calls waited there.
3. A hub that was slow for a second let all its members go, and each asked every shard again.
4. The hub sent each shard all 256 ranges, 2.5 times a second.

**Fix.**

1. Only one new watch at a time reads by itself. The others share a hub, apart from that of the current watches.
2. A round of 256 calls or more keeps its place until half are answered, or for 2 s.
3. A hub keeps its members while the primaries are slow to list, and passes its stall on. If it falls behind, it lets go the busy ones first.
4. With over 16 ranges it asks the primaries about all keys, and sorts their lists out itself. While nothing commits, it waits four times as long as its last round took, up to 2 ms for each shard.

**Measured** with the nodes of 0.4.1 and 14 busy loops, alternately, under a load average of 70 to 115. The new gateway was a development build.

| Gateway | Holds lost, of 20 | Watches open after 22 s | Elections after the first 1,024 | Gateway's memory, MiB |
|---|---|---|---|---|
| 0.4.1 | 16, 20, 20 | 10, 0, 16 | 2,797, 3,901, 5,602 | 243, 254, 237 |
| New | 0, 0, 0 | All, after 5.9, 4.3 and 7.1 s | 1,199, 692, 1,631 | 118, 116, 117 |

With 0.4.1 and no watch there were 246 elections, and with one watch 1,231, in one run each and with no hold lost. So 256 watches now cost about what one did.
Without the ranges' change, one run with development nodes lost no hold, but had up to 16 in doubt and 191 MiB. The other parts were not measured apart.

**Open.** One watch still polls every shard, and that can tip nodes over that barely keep up without it. With development nodes on the same starved cores, the new gateway's 256 watches cost 19 holds in one run of two.
Two runs with no watch lost none, although one had all 20 in doubt. The tester's script, with development nodes and no pinning, lost 18 holds once, while the whole machine was very slow, and none in three later runs. That run had no control, and I did not trace it.
The cure is for a node to answer for all its idle shards at once, which needs a new message. No test is expected to fail, since no run fails reliably.

**Tried since: smaller bursts.** I thought that a node is late with its heartbeats because it takes up a round's 341 calls in one go. [This patch](../patches/feed-calls-for-each-node.patch) gives it only a few at a time.
Three nodes with 1,024 shards shared two cores with five busy loops. Without any load they already took all that they could get, 0.8 core. These are elections in about 10 s:

| | No watch | One watch | 16 calls at a time | 4 |
|---|---|---|---|---|
| First cluster | 0, 0, 0 | 1,024, 1,538, 1,025 | | |
| Second, with no rest between runs | | 736, 1,571, 1,143 | 683, 117, 743 | 1,271, 192, 350 |
| Third, with rests, and the watch on other cores | 1, 0, 3 | 0, 5 | 348, 0, 13 | 2, 2, 0 |

With the patch the watch never opened in that time, and the gain is not clear. The 348 were one node that gave up all its shards because "its link is congested", on loopback.
So the cure may lie in that judgement, or in what an idle shard costs, and not in the watch.

**Tests.** `watches_that_open_together_share_their_rounds_and_each_begins_where_it_asked`, `idle_watches_wait_together_for_slow_shards_and_each_tells_of_that`, the suite's `watches.watches_that_open_together_share_their_calls_and_cost_no_lease`, and a unit test for each of the rest. They count calls, since CI cannot starve cores reliably.

**Cost.** A watch that opens beside another waits for up to one more round. On over 200 slow shards, an idle watch's cursor moves less often.
