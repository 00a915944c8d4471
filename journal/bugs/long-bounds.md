# A watch with a huge bound stalled a gateway

**Found by** an independent check of limits. Beside a read-only watch with a bound of 16 MiB, another application's purchases fell from 174 a second to none.

**Cause.** Only scans had their bounds checked. The watch's requests were larger than a frame, so the nodes closed the connection that it shared, again and again.

**Fix.** A watch checks its bounds and its name as it opens. The coordinator and the shards check the bounds of every request that has a range.

**Test.** `a_bound_or_a_name_that_no_frame_holds_is_refused_before_it_is_sent`.

**Cost.** None.
