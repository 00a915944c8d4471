# A dead holder's row stayed locked while two shards were cut apart

**Found by** an independent tester of leases. Five nodes were split so that the row's shard had its majority on one side and the primary on the other. Clients reached all, yet the row stayed locked for as long as the cut lasted.

**Cause.** Only the row's shard asked the primary for the verdict.

**Fix.** When a question about a holder that is in somebody's way has gone unanswered for 0.5 s, the shard tells up to three of the coordinators that it blocks. Each asks the primary and brings the answer back, with the values that a commit carried.
Both shards treat these as they treat each other's messages, so the verdict is committed before it leaves, and is still reached once.

`Outcome` and `Resolve` would not have done. They free no vote of a holder that died as it committed, and no lock whose primary has no record.

**Test.** `p4_a_waiter_carries_the_verdict_between_shards_that_are_cut_apart`.

**Cost.** Up to three more calls every 0.5 s for each wanted holder whose primary does not answer.

**Left.** During such a cut a row that nobody has asked for stays locked, until a call meets it and sets the question off (`a_row_that_nobody_wanted_is_free_although_its_shard_is_cut_off_from_the_primary`). A limited certificate carries only the verdicts of transactions with its own prefixes,
since the row's shard could not tell one that it had made up.
