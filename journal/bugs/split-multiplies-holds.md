# A split multiplied the memory that holds are charged

**Found by** an independent tester, which is a model.

**How it showed.** 6,000 holds with a basket of 8 KB fitted on one shard. After `split --to 8`, every new lock of their gateway was refused.

**Cause.** The child gets every transaction of its parent, with the memory that is reserved for its commit, and the parent keeps the same. Each doubling doubled the charge.

**Fix.** A detach locks every row that it writes, so a shard where a hold has no lock or share left has none of its writes. Such a shard is no longer charged for them.
The charge is in no log or checkpoint, so this needs no format, and a node counts afresh when it starts. No transaction, lock or verdict is dropped.

**Cost.** A resumer that writes new rows on such a shard is still admitted up to its hold's reservation, which is no longer kept free there.

**Why the tests missed it.** Those of a shard's split counted its locks, and not its memory.

**Test.** `the_memory_for_a_holds_commit_is_charged_only_to_the_halves_that_have_its_keys`.

**What remains.**

- Both halves keep 512 bytes for each hold, so 300,000 holds still do not fit four doublings: `a_child_gets_only_the_holds_that_have_its_keys`.
  A guest without keys has the sequence number that turns a late lock away, and makes the child log its commit for the feed. Dropping it was not tried.
- A hold with keys in several descendants is charged in full by each, since the reservation is not kept by key.
- So is a hold that got all its keys on a shard from a resumer, in every descendant of that shard.
