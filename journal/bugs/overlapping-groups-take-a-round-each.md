# `lock_first` took a round trip for each group, if its groups overlapped

**Found by** the simulator's [`regions` seeds](seeds-that-fail.md#open). A call took 2 to 3.5 s from a distant zone.

**Cause.** After its first group, a call whose groups span shards asks which keys of the next ones are free. A request has one expectation for each key, so that question ended at the first group that expected something else of a key in it.

**Fix.** The question leaves such a key out, and goes on. A later one asks what is still unknown of the groups that are left. So the rounds follow the number of different expectations of one key, and not the number of groups.

**Test.** `a_lock_first_between_distant_zones_is_prompt_although_its_groups_overlap`.
