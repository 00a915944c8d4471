# `abort` called locks free that were not

**Found by** reading: the command printed "Its locks are free", and the promises allowed a shard that missed the word to keep them for a lease.

The command told every shard the verdict, waited 1 s, and dropped the answers. It now names the shards that did not answer, in its text and as `unavailable_shards`.
It cannot say whether they hold anything, since only they know. It still exits with 0, because the transaction can no longer commit.

Test: `abort_does_not_call_locks_free_on_a_shard_that_did_not_answer`. The fix costs nothing.
