# The whole fleet, with 0.5.0

**The question.** Do Tollgate's 183 storage machines refuse nobody while a zone is lost, nodes restart in turn and shards split, at 150,000 a second and then at 300,000? Does a consumer of the whole feed keep up?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

## A third of the fleet

**The question.** Does the whole scene run, and how long do splits take under load? What do the fixes for a lost zone, an overload and the consumer gain on the same machines?
66 nodes are the fewest at which the meta group has machines of its own, as it has at full size.

4b92809c, with TLS, 400 coordinators on 47 machines, and 21 million accounts. Every run is listed, and pairs are the checkout's p50 / p99 in ms. Every audit passed, and no lease was lost. It took 85 core-hours.

| Shards, and rate | Scene | Checkout | Median machine's p99 | Refused |
|---|---|---|---|---|
| 21, 52,500/s | 130 s with 50,000 holds: a zone cut off for 25 s, eight restarts, and splits | 71 / 753 | 728 | 6,889, all in the cut's first 8 s |
| 42, 105,000/s | Calm, 20 s | 123 / 651 | 443 | 936 |
| 63 | The same | 92 / 2,296 | 2,191 | 11,613, for a leader's link |
| 126 | The same | **74 / 404** | 201 | None |

So two shards for each node suit that rate, although I expected fewer to have the better median. One part of a consumer was 5 to 15 s behind at 52,500 a second.

**Each split took 11 s,** since a shard with holds [waited for a quiet moment](splits.md#decisions) that never came. From 60 shards to 240 would have taken over half an hour.
