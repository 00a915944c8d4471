# Polling a sold-out counter slows its shard tenfold

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

While every ticket was in one of 150,000 baskets, eight pollers of `available` made a write to that shard take 51 ms instead of 5. With one ticket left they had no effect.

**Cause.** Each answer of zero has the shard walk all reservations at its next tick, and ask about them (`shard/src/status.rs`, `want_debtors`). A refused `take` does the same.

**A possible fix.** Walk them at most once a second, in bounded steps, and skip the holds whose end is known.

**Test.** `polls_of_a_sold_out_counter_cost_no_more_than_those_of_another`. It counts the questions, not the walks.
