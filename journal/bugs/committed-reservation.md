# A committed reservation refused an add

**Found by** an independent check of transactions, with no fault. Right after Ann's commit was acknowledged, Bob's negative `add` failed as `insufficient` because of her reservation.

**Cause.** The counter's shard hears the verdict after the acknowledgement. It waited for credits that were in doubt, but not for reservations.

**Fix.** An `add` that would be refused waits for those too, as a read would.

**Test.** The story `a_committed_reservation_refuses_no_add`.

**Cost.** A timestamp and a question to their primaries before such a refusal.
