# A damaged old entry kept a shard down

**Found by** an independent check of nodes with several reactors. With one node dead and one behind, the third won each election and resigned, 78 times in 30 s.

**Cause.** A leader that could not read an old entry for a follower gave up its store, which was sound. It reopened it, won, and read the same entry again.

**Fix.** It drops its log up to its checkpoint, or takes one first if the entry is later. The follower then gets a snapshot. An entry that is not applied yet still fails the replay.

**Test.** `a_follower_gets_a_snapshot_for_an_old_entry_that_is_damaged`, with the entry before and after the checkpoint.

**Cost.** A snapshot in place of the log, after damage only.
