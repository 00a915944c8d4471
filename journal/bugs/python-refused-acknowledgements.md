# Python hid that a watch's acknowledgements were refused

**Found by** reading. A consumer whose name had been dropped and taken for another range went on, with no history kept for it.

**Cause.** Every error of an automatic acknowledgement was left for the next one to make up for.

**Fix.** `Invalid` and `Forbidden` are raised by the next request for commits. The others do pass, or show in the feed itself.

**Test.** `test_a_consumer_whose_acknowledgements_are_refused_is_told`.

**Cost.** None.
