# A split multiplied the memory that holds are charged

**Found by** an independent tester, which is a model.

**How it showed.** 6,000 holds with a basket of 8 KB fitted on one shard. After `split --to 8`, every new lock of their gateway was refused.

**Cause.** The child gets every transaction of its parent, with the memory that is reserved for its commit, and the parent keeps the same. Each doubling doubled the charge.

**Fix.** A detach locks every row that it writes, so a shard where a hold has no lock or share left has none of its writes. Such a shard is no longer charged for them.
The charge is in no log or checkpoint, so this needs no format, and a node counts afresh when it starts. No transaction, lock or verdict is dropped.

**Cost.** A resumer that writes new rows on such a shard is still admitted up to its hold's reservation, which is no longer kept free there.

**Why the tests missed it.** Those of a shard's split counted its locks, and not its memory.

**Test.** `the_memory_for_a_holds_commit_is_charged_only_to_the_halves_that_have_its_keys`.

## The rest of a hold

That fix left both halves 512 bytes for each hold, so 300,000 holds still did not fit four doublings. A second look went through all of a shard's state:

| Part | After a split of format 6 | Of format 7 |
|---|---|---|
| A hold without keys, away from its record | Stays in both | Dropped, unless it has a resumer there |
| The memory for a hold's commit | Charged in full wherever it has a key | Divided by the number of keys |
| A hold's moved locks | Leave 128 bytes each in the parent, to keep the numbers of the others | The rest are renumbered |
| The expiry queue | Stays in both | [Each drops the other's keys](expiry-queue-upkeep.md) |
| An open transaction | A guest of both, with its lock numbers | The same, until it ends |
| Counters | Divided | The same |
| Records and carried values | Stay with the parent | The same |
| Verdicts, the change log and the keys that commits held | In both, until the history has passed | The same |

A guest without keys was kept for two reasons, and neither applies to a hold. Its sequence number turns a late lock away, but a hold asked for all its locks before the split, so their copies
are refused by their layout. It makes the child log its commit for the feed, but the feed asks only about the resumer's. And a resumer already copes with a shard that its hold has never used.

**After an upgrade.** Until `finalize`, the leader of a shard that has split sweeps its table once, and logs the removal of each hold without keys as an entry that 0.4.0 applies too.
It cannot tell those from a hold that released all its keys there after the split. A copy of that one's lock request, seconds late, would lock the key again until the hold ends. So the sweep stops with `finalize`.
Format 6 does not record whether a hold came before the split.

**What stays.** A hold that a split of format 6 has divided is charged its whole commit on each shard that has one of its keys, until it ends. Nothing records how many keys it had.
After four doublings, 1,000 holds of four keys are charged 126 MB, against 38 MB in format 7.

**Since format 8** no build makes a split of format 6, so the sweep is gone, and both bugs with it.

**Tests.** `a_child_gets_only_the_holds_that_have_its_keys`, `after_four_doublings_a_hold_is_charged_only_where_it_has_keys_and_for_those` and `a_late_lock_takes_nothing_for_a_hold_that_has_given_its_key_back`.
