# A consumer that acknowledged by hand fell behind while nothing committed

**Found by** reading. In Rust and in Python, one that had acknowledged every commit lagged by the age of the last, so it would be given up after `keep`.

**Cause.** With `manual_ack` only an acknowledgement moved the bookmark, and there was no commit to acknowledge.

**Fix.** Once the last commit has been acknowledged, the bookmark follows the cursor up to the next. Python does so too, since a gateway that takes over cannot know which commit was the last.

**Tests.** `a_name_that_acknowledges_by_hand_passes_a_quiet_time_but_no_commit`, and its twin in Python.

**Cost.** Such a consumer writes its bookmark as often as any other with a name.
