# Two overlapping writes without locks both committed

**Found by** an independent tester, a model, once on 0.4.0 with a history of 2 s. The simulator shows this way to it, which fits that run and is not proven to be its cause.

**Cause.** A grant [renews a snapshot](../old-snapshots.md#what-i-missed-at-first) that is past the middle of the history window and not yet pinned. So did a request that grants no row, such as `token` or `take`. The transaction's reads were checked at the new timestamp, so no update was lost. But its unlocked writes then passed a commit that they overlapped.

**Fix.** Only a grant of a row renews the snapshot.

**Cost.** If its pin never arrives, such a transaction fails as `too_old`, as one that only reads does.

**Why the tests missed it.** The checkers take any move for sound if the reads hold.

**Test.** The story `a_token_or_a_take_moves_no_snapshot`, and the planted bug `token_moves_a_snapshot`.
