# A holder never learnt that its shard's followers had been replaced

**Found by** an independent check of leases. Both followers were replaced while a lock was held, and then the leader died. The holder knew no live node, and lost its lock.

**Cause.** Only refusals and probes carry the map's epoch, and a leader that answers every heartbeat gives neither. The original script had begun to pass, but a story in which the holder reaches no other node still failed.

**Fix.** Every 2 s a coordinator follows one timely renewal with a probe. At first the probe went with a heartbeat, and so also to a shard that stood still.

**Test.** `p5_a_holder_learns_that_its_followers_were_replaced`.

**Cost.** One small message and its answer every 2 s, for each coordinator that has a transaction old enough for heartbeats.
