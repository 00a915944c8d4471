# After one fruitless try, lapsed baskets hid free seats

**Found by** an independent tester, which is a model, on real processes. 0.5.0 does the same.

**How it shows.** A buyer scans two free seats. Baskets publish both, and one lapses. Her `skip_locked` gives nothing, which is right, since her scan is out of date. Then the other lapses, so every row is as she read it.
`skip_locked` still gave nothing, and `lock_if` failed as `conflict`. A new transaction got the seats.

**Cause.** A failed [refresh](../refresh.md) pinned the transaction, and that dropped its read set for good. The seeds' judge asks for [another value](lapsed-basket-hides-a-seat.md) only in a first lock call.

**Fix.** It pins only that call.

**Cost.** While a transaction stays out of date, each later lock call that would move its timestamp pays for a refresh and a second try. So does each that locks on its primary's shard, whose record has the later timestamp. It also keeps its read set until it ends.

**Test.** `a_fruitless_try_hides_no_seat_once_all_baskets_have_lapsed`.

## A seat whose basket lapsed before another did

Variations of that test showed a second way, with no earlier try. She asks only for the seat whose basket lapsed first. Her timestamp would move to that lapse, and at that time the other seat was still published. So the refresh failed, although it would pass at the present.

**Fix.** To refresh only at the present would refuse calls that pass today. So after a failed refresh the call takes a timestamp from the oracle, has its primary confirm that, and refreshes again.
It does not if it has got no row, since a `take` must not move a snapshot, or if a row that it has got differs from what was read. That one cannot change back while she holds it, so the losers of a hot row pay nothing.

**Cost.** A call that is truly out of date keeps its keys for three more round trips before it gives them back. If the oracle is silent for 0.25 s, it goes on as before, and may then still pass over such a seat.

**Tests.** `a_seat_whose_basket_lapsed_before_another_did_is_free`. `it_is_free_while_the_oracle_is_silent_too` is expected to fail.
