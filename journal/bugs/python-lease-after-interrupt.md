# `lease_lost` was false just after an interrupted call

**Found by** an independent check of the clients. An alarm interrupted a lock call, which rolls the transaction back. The application looked at once, and charged the card 39 times of 40.

**Cause.** The blocking client only posted the interruption to its own thread.

**Fix.** The caller's thread marks the transaction first. An interrupted `scan_iter` now counts as well.

**Test.** `test_the_lease_is_lost_as_soon_as_a_call_is_interrupted`.

**Cost.** None.
