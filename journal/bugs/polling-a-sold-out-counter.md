# Polling a sold-out counter slowed its shard tenfold

**Found by** an independent tester (a model), on real processes of 0.5.0.

While every ticket was in one of 150,000 baskets, eight pollers of `available` made a write to that shard take 51 ms instead of 5. With one ticket left they had no effect.

**Cause.** Three paths walked all of a counter's reservations.

| Walk | Fix |
|---|---|
| After an answer of zero or a refused `take`, at the next tick, to ask about each | A tick looks at 64, going on where the last one stopped. In a larger crowd it skips the holds that are known to last for 5 s more |
| A refused `take`, while any primary was cut off | It looks only at the transactions that are being asked about, as `available` did |
| A refused `take` in a run's later attempt, for its own earlier one | The leader indexes those who have shares by their runs |

No promise rests on the first walk: a shard asks about every transaction by the end of its lease anyway.

**Cost.** A transaction of a `run` that has a share costs its leader an entry in a set. If the messages about a hold's early end are lost, a counter with over 64 reservations gets that one back when the hold is next asked about, and no later than its `ttl` plus 2 s.

**Tests.** `polls_of_a_sold_out_counter_cost_no_more_than_those_of_another` counts the questions. `a_retry_finds_its_own_reservation_in_a_crowd_under_any_leader` checks the index.
