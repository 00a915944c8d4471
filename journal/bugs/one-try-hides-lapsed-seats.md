# After one fruitless try, lapsed baskets hide free seats

**Open. Found by** an independent tester, which is a model, on real processes. 0.5.0 does the same.

**How it shows.** A buyer scans two free seats. Baskets publish both, and one lapses. Her `skip_locked` gives nothing, which is right, since her scan is out of date. Then the other lapses, so every row is as she read it.
`skip_locked` still gives nothing, and `lock_if` fails as `conflict`. A new transaction gets the seats.

**Cause.** A failed [refresh](../refresh.md) pins the transaction, in `start_again_pinned`, and that drops its read set for good. The seeds' judge asks for [another value](lapsed-basket-hides-a-seat.md) only in a first lock call.

**A likely fix** is to pin only that call. Each later call of a transaction that stays out of date would then pay for a refresh and a second try. That has not been tried.

**Test.** `a_fruitless_try_hides_no_seat_once_all_baskets_have_lapsed`, which is expected to fail.
