# `backup --follow` gave up in an outage during its first copy

**Found by** an independent check of the operator's tools, by reading, and shown by a second. With two nodes down, the follower failed after 61 s, where the manual says that it waits. No data was wrong.

**Cause.** The first copy is a backup's, which gives a shard a minute.

**Fix.** A follower's copy says after that minute what it waits for, and goes on waiting.

**Test.** `only_a_followers_copy_outlasts_a_long_outage`, on a paused clock. It covers the retries. That the follower asks for them takes a minute to show, and was checked only on real processes.

**Cost.** If no replica can read a row, the follower now waits and names the place, where it failed and named it.
