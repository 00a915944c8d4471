# A dead holder's lock stays because its primary has lost a range of verdicts

**Found** by reading, while [new transactions were let into such a range](../mending-ranges.md#new-transactions-in-a-lost-range-of-verdicts).

**How it showed.** Every replica of a shard has lost some verdicts. A client whose id lies in that range later locks a row on another shard, and dies before its primary hears of it. The lock stayed until an operator gave the range up.

**Cause.** The primary could not read whether the transaction had a verdict, and the other shard's question did not say how old one could be.

**Fix.** A question that has gone unanswered is repeated with the asker's read timestamp from when the transaction came to it. No earlier commit can write anything that it holds there.
If no verdict since then can be lost, the primary logs that the transaction is *barred*, and says so. The asker frees the locks, as it does for a verdict that was collected.

| Rule | Otherwise |
|---|---|
| The bar is in the shard's state, and counts only where the store shows that there is no verdict | A late lock request can follow its commit. A rollback in the store would hide that commit from `outcome` and from other shards, even after a mend. |
| It is logged, and lasts as long as a verdict | A client that had only paused could open its record and commit without the lock. Waiting until any opening is stale would rest on clocks, and on what clients resend. |
| The asker's next grants start above that timestamp | The lost commit may have held the key as a guard, and the next holder must see it. |
| The answer repeats the timestamp | A deposed leader may have asked with a higher one. |

**Cost.** Format 7. Whoever wants such a row waits half a second for the repeated question.

**Behind a cut.** If the two shards were cut apart, the locks stayed until that healed, since a question that a client relays had no timestamp. From format 9 on it has, and both ways end in the same two functions.
`finalize` waits for old clients, which could not decode it. The test is `a_lost_range_of_verdicts_keeps_no_lock_on_a_shard_that_is_cut_off`.

**What is left.** The locks still stay until the range is given up if the primary's leader got the hole with a snapshot, and was elected after the lock was taken. It knows no better bound on what it lost.
A fix needs the snapshot's timestamp kept with the hole, across restarts, splits and mends, and a bound that is too low frees the locks of a commit. It has not been built. `a_rebuilt_leader_frees_a_lock_from_before_its_election` is expected to fail.

**Why the seeds missed it.** They never damage one range on two replicas.

**Tests.** `a_lost_range_of_verdicts_keeps_no_later_lock_on_a_sound_shard`, `a_transaction_that_has_lost_a_lock_cannot_open_in_a_lost_range_of_verdicts` and `freeing_the_late_lock_of_a_commit_whose_verdict_is_lost_does_not_roll_it_back`.
