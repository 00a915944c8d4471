# The whole fleet, with 0.5.0

**The question.** Do Tollgate's 183 storage machines refuse nobody while a zone is lost, nodes restart in turn and shards split, at 150,000 a second and then at 300,000? Does a consumer of the whole feed keep up?
One machine cannot answer: it has no slowest host among hundreds, and its packets cost almost nothing.

## A third of the fleet

**The question.** Does the whole scene run, and how long do splits take under load? What do the fixes for a lost zone, an overload and the consumer gain on the same machines?
66 nodes are the fewest at which the meta group has machines of its own, as it has at full size.
