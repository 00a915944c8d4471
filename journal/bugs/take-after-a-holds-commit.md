# `take` missed what a webhook had given back

**Found by** an independent tester, a model, on 0.4.0. A hold had taken four of four tickets. Its resumer added two, committed and was cut off. A later `take` of two failed as `insufficient`.

Reading for the same mistake found a second case: a negative `add` was refused for the reservation of a hold that had committed.

**Cause.** Before a refusal, a shard waits for the prewritten shares that would make room. It looked at each share alone. The reservation is in the hold's share, which is never in doubt, and the resumer's share has only the final delta.

**Fix.** A resumer is weighed together with its hold. Its commit frees whatever the hold keeps beyond that delta, and ends the hold's reservation.

**Cost.** A refusal goes through the commits that are under way on that counter, where it used to compare one sum. It no longer waits if only holds have credits.

**Why the tests missed it.** Nothing judged `insufficient`.

**Test.** The stories `a_take_counts_what_a_resumer_has_given_back` and `a_committed_holds_reservation_refuses_no_add`, and the planted bugs `resumers_return_is_missed` and `committed_hold_refuses_an_add`.
