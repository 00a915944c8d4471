# An abort was told as an expiry

**Found by** an independent check of the core, with no fault. After `leasehold abort`, the holder's next lock on its primary's shard failed as expired, so `run` tried again and bought the seat.

**Cause.** `abort` tells every shard the verdict, the primary too. That noted the transaction as withdrawn, as it does for other primaries' rollbacks, and answered later requests with "lock lost" without looking at its verdict.

**Fix.** A primary answers a withdrawn request with the verdict, if it has one.

**Test.** The story `p2_an_abort_is_never_told_as_an_expiry`.

**Cost.** One lookup for a request that is refused anyway.
