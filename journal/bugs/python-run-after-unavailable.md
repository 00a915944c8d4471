# Python's `run` met its copy after a gateway had answered `unavailable`

**Found by** an independent check of the clients. With a lease of 20 s, a gateway was cut off from the nodes just after a first call had reached them. `run` moved to another gateway, where the only buyer got `Insufficient`, `Locked` or no rows: 9 of 9 times.

**Cause.** The copy was recorded only when a stream broke, and without a token there was nothing to settle.

**Fix.** The rows of a take, or of a lock call without a token, that gets such an answer count as the copy's in later attempts, as in [the bug with an answered take](python-run-meets-its-own-take.md), at the same cost.

**Tests.** `test_run_is_not_turned_away_by_a_first_call_that_was_answered_unavailable`.
