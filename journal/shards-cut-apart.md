# A dead holder's row stayed locked while two shards were cut apart

**Found by** an independent check of leases. Five nodes were split so that the row's shard had its majority on one side and the primary on the other. Clients reached all, yet the row stayed locked for as long as the cut lasted.

**Cause.** Only the row's shard asked the primary for the verdict.

**Fix.** When a question has gone unanswered for 0.5 s, the shard asks coordinators to take it to the primary and bring the answer back, with the values that a commit carried.
Both shards treat these [like any request](bugs/carried-verdicts.md), so the verdict is committed before it leaves, and is still reached once.

`Outcome` and `Resolve` would not have done. They free no vote of a holder that died as it committed, and no lock whose primary has no record.

The first version asked the same three rivals each time, and only for a wanted row. Reading, and an independent check of the core, found what that missed:

| Missed | Fix | Test |
|---|---|---|
| Those three were cut off too | All in line take turns | `p4_every_waiter_has_its_turn_to_carry_the_verdict` |
| Nobody asked for the row, as behind a seat map | The question also goes through a third node, and to whoever calls the shard | `a_row_that_nobody_wanted_is_free_although_its_shard_is_cut_off_from_the_primary`, `p4_any_caller_carries_the_verdict_of_a_row_that_nobody_wants` |
| A read of the row failed | For an open transaction the courier brings a promise to commit later | `p3_a_reader_carries_the_promise_between_shards_that_are_cut_apart` |
| The reader was one caller among many | [It is told directly](bugs/readers-as-couriers.md) | Those of that fix |
| A `take` was refused before its caller had been asked | It waits up to 0.25 s for such a reservation | `p4_the_first_take_gets_what_a_dead_holder_reserved_across_a_cut` |
| A scan met thousands of dead holders, or a listing came first | [Answers earn more errands](bugs/many-holders-cut-apart.md), and [a listing waits](bugs/listing-after-a-cut.md) | Those of these fixes |
| Answers came seconds late, so no courier was asked | One counts only if the lease that it speaks of has not passed | `answers_that_come_too_late_to_say_anything_do_not_keep_couriers_away` |
| The rival's certificate had other prefixes, so it could have made the answer up | Nodes give it both in [envelopes](bugs/envelopes-during-renewal.md) | `a_rival_with_other_prefixes_brings_the_verdict_and_values_that_it_may_not_read` |
| A limited rival could not vouch for the verdict's timestamp | [Sealed timestamps](bugs/limited-commit-in-outage.md) | Those of that fix |

**Test.** Those, and `p4_a_waiter_carries_the_verdict_between_shards_that_are_cut_apart`.

**Cost.** While a primary does not answer, a shard asks in each 0.5 s up to 8 callers about 64 transactions each, and about 256 rivals in all, or three for each wanted holder. Such an errand can keep a closing client for a second.

[One scheduler with batches](batched-errands.md) has since replaced this way of sharing out errands.
