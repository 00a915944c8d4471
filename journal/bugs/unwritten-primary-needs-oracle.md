# Without the meta group, a commit fails if its primary has a new leader, although it writes nothing there (open)

**Found by** an independent check of the core. Ann locked a row that she only read, which made that shard her primary, and wrote on another. The meta group lost its majority and the primary its leader.
Her commit failed as unavailable. The manual excepted only a shard that she writes, and now names the primary too. No answer was wrong.

**Cause.** The primary chooses the commit timestamp, and a new leader chooses none before it has heard from the oracle. Its predecessor may have promised readers of her other rows, and the feed, that she commits
above some timestamp. Those promises are in no log, and a new timestamp is the only one that is known to be above them all.

**Tried.** Letting a primary that is not written commit without one. In the story `a_new_primary_keeps_its_predecessors_promise_without_the_oracle` she then committed below Bob's snapshot, which had not shown her write.

Committing above the logged read ceiling is wrong too: that is ahead of the oracle, whose next timestamps would miss an acknowledged commit. Asking the written shards again would cover the readers, but not the feed.
What would work is to log every promise before it is given, which is a log entry on every shard for each round of the feed, and to tell apart the logs of releases that did not. That was not built.

Nodes pass on the highest timestamp that they know with every message, so a new leader might seem to know enough. It does not. A restart forgets that. And a leader answers below its read ceiling without a word to its followers, even after it has been deposed.
The new leader cannot tell an oracle that is down from one that only the old leader and a consumer still reach. In the second case any timestamp up to the ceiling may be promised, and any above it may not have been issued.
So no timestamp is safe while promises are given without a majority.

**Test.** `a_commit_needs_no_oracle_after_an_election_at_a_primary_that_it_does_not_write` is expected to fail.
