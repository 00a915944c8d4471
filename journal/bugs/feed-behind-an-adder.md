# An open commit held the feed back

**Found by** an independent check of the feed. While a commit that had added to a counter waited for a row, the feed fell 17 s behind the others that added to it.

**Cause.** A counter's value at a commit is known only once every open add is sure to land above it. The feed pushed the open one past one commit at a time, and each push took 10 ms or more.

**Fix.** It pushes it past the last commit of the request.

**Test.** The story `an_open_commit_that_adds_to_a_counter_does_not_hold_the_feed_back`.

**Cost.** None.
