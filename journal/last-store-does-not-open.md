# A last store that does not open keeps every shard down (open)

**Found by** an independent tester of the operator's tools. Two disks were lost, and a bit was flipped in one shard's checkpoint or manifest on the third. The sound shards could not be read or backed up either, and `status` advised `accept-risk`.

**Cause.** That shard has no state, and a repair of any other group waits for every shard: each may hold verdicts, and the highest timestamp.

**Done.** `status` and the manual say that this is a lost disk, as `a_last_store_that_does_not_open_needs_a_backup` shows.

**Not tried.** To go on, an operator would have to give up the whole shard with the verdicts that other shards' locks wait for. No command does that.

**Test.** `sound_shards_serve_though_the_last_store_of_another_does_not_open` is expected to fail.
