# A row was called lost just after its copies had come back

**Found by** `sick` seed 7001279, whose final audit was told that a row is damaged on every replica that answers. It was mended a moment later. `stormy` seed 4204114 had the same cause.

**Cause.** The damaged replica had heard no peer for 3 s, and so rightly called the row lost. The peers came back and elected it. It still counted them as away until they had answered its next probe, up to 0.2 s later.

**Fix.** A follower that has just answered this leader is not away. Any message at all would be too little: a peer that sends but cannot hear would keep calls waiting for good.
I first went by what Raft counts as live. Replayed on its own code with that fix, the `stormy` seed still failed: a [bond](../receipts-while-running.md) had the leader ignore the peer's first answer.

**Test.** `a_row_is_not_called_lost_once_a_peer_that_may_have_it_follows_again`
