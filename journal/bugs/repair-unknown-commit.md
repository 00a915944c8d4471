# A refused commit was reported as unknown after a repair

**Found by** an independent check of the core. A transaction read a row, its shard was repaired, and only then did it commit a write there. It was at once told `Unknown`, and its token was `TooOld` for good.

**Cause.** Such a commit is one request and has no record, so only a verdict tells it from a repeat. The shard took any start timestamp under its safe point for one whose verdict may have been collected. A repair moves that point to the present.

**Fix.** A repair does not move the point from which verdicts are kept, so the shard goes by that one. It rolls the commit back, and the caller is told `TooOld`.

**Rejected.** Believing the refusal of a request that was sent only once. The protocol allows for copies that the coordinator does not know of, and a commit that first goes to the old leader is sent twice.

**Test.** The story `a_one_shot_commit_from_before_is_refused_for_certain`.

**Cost.** One log entry for each such refusal.

**The same mistake elsewhere.** A later independent check of the core found that `outcome` and `settle` went by the safe point too. So a commit that had ended as unknown in the outage, without arriving, was `TooOld` after the repair.
Both now go by the verdicts that are kept, as the story `a_commit_that_never_arrived_can_be_settled` shows. A transaction that had a record, and whose record the repair has lost, is still `TooOld`: it may have committed, and show on other shards.
