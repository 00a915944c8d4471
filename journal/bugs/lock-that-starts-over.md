# A first lock call could start over for ever

**Found by** an independent check of the repairs' fixes. It locked a damaged row on its primary and a sound one on another shard, and had no answer after 120 s. A story needs no damage: it is enough that each opening request is 2 s late.

**Cause.** A request that the primary finds stale starts over under a new identity. The other shard grants its row again, and each grant moved the call's deadline.

**Fix.** After a start over, other shards' answers move the deadline only once the primary has opened the record.

**Test.** `a_first_lock_call_that_keeps_starting_over_times_out`.

**Cost.** None but a comparison for each answer.
