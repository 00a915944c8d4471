"""Work that begins again, often while its earlier attempt still holds rows: "Running work again"."""

import time
from collections.abc import Callable

from harness.proxy import Proxy
from harness.remote import Transaction, fails, outage, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


def begin_again(w: World, key: str, work: Callable[[Transaction], object]) -> None:
    """The first call of `work` gets `key`, but its answer is stuck for good."""
    if "keep_alive" in w.driver.features:
        app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=90_000)
    else:
        # Only its timeout makes such a client begin again.
        app = w.client(way := w.proxy(), w.proxy(), lease_ms=LONG_MS, timeout_ms=12_000)
    app.get(key)
    way.cut("replies")
    working = later(work, app.transaction())
    eventually(lambda: w.cluster.locks(key))
    way.stick()
    working.result(30)


def ask_for(txn: Transaction, call: str, key: str) -> None:
    """The row holds 1."""
    if call == "take":
        txn.take(key, 1)
    elif call == "skip_locked":
        assert txn.skip_locked([key], 1) == {key: "1"}
    else:
        assert txn.lock([key], wait_ms=0 if call == "lock" else 500) == ["1"]


@case(call=["take", "lock", "short_wait"])
def a_first_call_is_not_turned_away_by_its_own_copy(w: World, call: str) -> None:
    def buy(txn: Transaction) -> None:
        ask_for(txn, call, w.key)
        txn.commit()

    w.db.put(w.key, "1")
    begin_again(w, w.key, buy)
    assert w.db.get(w.key) == ("0" if call == "take" else "1")


@case()
def a_first_call_is_not_turned_away_by_its_copy_at_another_gateway(w: World) -> None:
    app = w.client(way := w.proxy(), w.gateway(), lease_ms=LONG_MS, timeout_ms=6000)
    app.get(w.key)
    way.cut("replies")
    with app.transaction() as txn:
        locking = later(txn.lock, [w.key], wait_ms=0)
        eventually(lambda: w.db.held(w.key))
        way.cut()
        locking.result()
        txn.put(w.key, "ann")
    assert w.db.get(w.key) == "ann"


@case(limit=[2, 4], tag=[True, False])
def skip_locked_passes_over_a_rivals_row_but_not_its_copys(w: World, limit: int, tag: bool) -> None:
    def buy(txn: Transaction) -> None:
        assert list(txn.skip_locked(seats, limit)) == seats[1 : 1 + limit]
        assert list(txn.skip_locked(seats, 1)) == [seats[1 + limit]]

    seats = [f"{{{w.key}}}{seat}" if tag else w.key + seat for seat in "ABCDEFGH"]
    with w.db.transaction(lease_ms=LONG_MS) as rival:
        rival.lock(seats[:1])
        begin_again(w, seats[1], buy)


@case(limit=[1, 3], repeats=[1, 3])
def skip_locked_does_not_take_its_own_rows_or_a_repeated_key_for_the_copys(w: World, limit: int, repeats: int) -> None:
    def buy(txn: Transaction) -> None:
        assert list(txn.skip_locked(offers, 2)) == seats[:2]
        txn.lock(seats[2:3])
        assert txn.skip_locked(seats[:3], limit) == {}
        assert list(txn.skip_locked(offers, limit)) == seats[3 : 3 + limit]
        txn.put(seats[0], "ann")
        txn.commit()

    seats = [f"{{{w.key}}}{seat}" for seat in "ABCDEFGH"]
    offers = [seat for seat in seats for _ in range(repeats)]
    begin_again(w, seats[0], buy)
    assert w.db.get(seats[0]) == "ann"


@case(end=["commit", "detach"])
def an_end_is_not_turned_away_by_the_copy_of_the_first_call(w: World, end: str) -> None:
    def buy(txn: Transaction) -> None:
        txn.take(w.key, 1)
        txn.add(w.key, -1)
        (txn if end == "commit" else w.db.resume(txn.detach())).commit()

    w.db.put(w.key, "2")
    begin_again(w, w.key, buy)
    assert w.db.get(w.key) == "0"


@case()
def a_counter_that_a_rival_has_emptied_refuses_a_repeat_at_once(w: World) -> None:
    def buy(txn: Transaction) -> None:
        txn.take(w.key, 1)
        with fails("insufficient"):
            txn.take(w.key + "other", 1)
        rival.take(w.key, 1)
        with fails("insufficient"):
            txn.take(w.key, 2)
        txn.take(w.key, 1)

    w.db.put(w.key, "3")
    with w.db.transaction(lease_ms=LONG_MS) as rival:
        begin_again(w, w.key, buy)


@case(call=["take", "lock", "skip_locked"])
def run_is_not_turned_away_by_an_attempt_whose_gateway_died_with_the_token(w: World, call: str) -> None:
    def buy(txn: Transaction) -> None:
        attempts.append(txn)
        way.refuses = False
        ask_for(txn, call, w.key)

    w.db.put(w.key, "1")
    doomed, attempts = w.gateway(), list[object]()
    app = w.client(way := Proxy(doomed.address), lease_ms=LONG_MS, timeout_ms=60_000)
    app.get(w.key)
    way.cut("replies")
    running = later(app.run, buy)
    eventually(lambda: w.cluster.locks(w.key))
    way.targets, way.refuses = [w.cluster.gateway], True
    doomed.kill()
    way.reset()
    running.result()
    assert len(attempts) > 1


@case(call=["take", "add"])
def run_gets_what_an_attempt_had_taken_on_another_shard_when_its_gateway_died(w: World, call: str) -> None:
    def buy(txn: Transaction) -> None:
        attempts.append(txn.lock([f"{w.key}order {len(attempts)}"]))
        for counter in counters:
            txn.take(counter, 1) if call == "take" or len(attempts) == 1 else txn.add(counter, -1)
        if len(attempts) == 1:
            doomed.kill()

    counters, attempts, doomed = [f"{w.key}{number}" for number in range(8)], list[object](), w.gateway()
    for counter in counters:
        w.db.put(counter, "1")
    w.client(doomed, w.proxy(), lease_ms=LONG_MS).run(buy)
    assert (len(attempts), {w.db.get(counter) for counter in counters}) == (2, {"0"})


@case(fault=["kill", "pause"], then=["read", "raise"])
def a_retry_does_not_wait_for_its_own_lock_on_a_failed_gateway(w: World, fault: str, then: str) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn.lock([w.key]))
        if len(attempts) == 1:
            getattr(doomed, fault)()
            if then == "raise":
                raise outage()
        txn.put(w.key, txn.get(w.key + "name") or "sold")

    doomed, attempts = w.gateway(), list[object]()
    w.client(doomed, w.proxy(), lease_ms=LONG_MS, lock_wait_ms=10_000, timeout_ms=2000).run(work)
    assert (len(attempts), w.db.get(w.key)) == (2, "sold")


@case()
def after_a_conflict_the_contested_row_is_locked_before_the_work_runs(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        if len(attempts) > 1:
            with fails("lock_timeout"):
                w.db.transaction().lock([w.key], wait_ms=100)
        count = int(txn.get(w.key) or 0)
        if len(attempts) == 1:
            w.db.put(w.key, "10")
        elif len(attempts) == 2:
            raise outage()
        txn.put(w.key, str(count + 1))

    # A new leader knows of no prelock, and one node never has another.
    w.use_own_cluster("--shards", "4")
    attempts = list[object]()
    w.db.run(work)
    assert (len(attempts), w.db.get(w.key)) == (3, "11")


def lose(w: World, txn: Transaction, key: str) -> None:
    """Has the commit conflict on a row that is then absent."""
    w.db.put(key, "sold")
    txn.get(key)
    w.db.delete(key)
    txn.put(key, "lost")


@case(call=["skip_locked", "lock_first"], conflicts=[1, 2])
def a_contested_row_is_free_to_the_next_attempt(w: World, call: str, conflicts: int) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        if len(attempts) == 1:
            lose(w, txn, w.key)
        elif len(attempts) == conflicts:
            txn.lock([w.key])
            txn.unlock([w.key])
            lose(w, txn, w.key)
        elif call == "skip_locked":
            assert txn.skip_locked([w.key], 1) == {w.key: None}
        else:
            assert txn.lock_first([[w.key]]) == 0

    attempts = list[object]()
    w.db.run(work)
    assert len(attempts) == conflicts + 1


@case()
def a_hold_has_only_the_rows_that_its_own_attempt_chose(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        if len(attempts) == 1:
            lose(w, txn, w.key + "A")
        else:
            txn.lock([w.key + "B"])
            txn.detach()

    attempts = list[object]()
    w.db.run(work)
    assert w.db.held(w.key) == [w.key + "B"]


@case()
def a_serializable_buyer_does_not_wait_for_a_basket_after_a_conflict_on_the_counter(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn.get(w.key))
        txn.take(w.key, 1)
        if len(attempts) == 1:
            w.db.add(w.key, -1)

    attempts = list[object]()
    w.db.put(w.key, "10")
    with w.db.transaction(lease_ms=LONG_MS) as basket:
        basket.take(w.key, 2)
        later(w.client(lock_wait_ms=600_000).run, work, serializable=True).result(30)
    assert (attempts, w.db.get(w.key)) == (["10", "9"], "6")


@case(call=["take", "add"])
def a_counter_goes_on_beside_an_attempt_that_has_only_read_it(w: World, call: str) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        if len(attempts) == 1:
            txn.get(w.key)
        with w.client(lock_wait_ms=0).transaction() as buyer:
            buyer.take(w.key, 1) if call == "take" else buyer.add(w.key, -1)
        txn.put(w.key + "report", "made")

    attempts = list[object]()
    w.db.put(w.key, "10")
    w.db.run(work, serializable=True)
    assert (len(attempts), w.db.get(w.key)) == (2, "8")


@case()
def an_add_to_a_row_that_is_no_number_fails_the_commit_and_no_call_of_the_work(w: World) -> None:
    def work(txn: Transaction) -> None:
        txn.lock([w.key, w.key + "other"])
        txn.add(w.key, 1)
        txn.unlock([w.key + "other"])
        finished.append(txn)

    finished = list[object]()
    w.db.put(w.key, "ann")
    with fails("invalid"):
        w.db.run(work)
    assert (len(finished), w.db.get(w.key)) == (1, "ann")


@case()
def run_does_not_lock_the_row_of_another_transactions_conflict(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        with w.db.transaction() as rival:
            rival.lock([w.key], wait_ms=10_000)
        if len(attempts) == 1:
            with w.db.transaction() as inner:
                lose(w, inner, w.key)

    attempts = list[object]()
    w.db.run(work)
    assert len(attempts) == 2


@case()
def run_retries_conflicts_until_every_increment_counts(w: World) -> None:
    def increment(txn: Transaction) -> int:
        txn.put(w.key, str(value := int(txn.get(w.key) or 0) + 1))
        return value

    buyers = [later(lambda: [w.db.run(increment) for _ in range(4)]) for _ in range(20)]
    assert sorted(value for buyer in buyers for value in buyer.result()) == list(range(1, 81))


@case(end=["commit", "detach"])
def run_does_not_repeat_work_that_has_ended_by_itself(w: World, end: str) -> None:
    def work(txn: Transaction) -> None:
        txn.add(w.key, 1)
        ends.append(getattr(txn, end)())
        raise outage()

    ends = list[str]()
    with fails("unavailable", transient=False):
        w.db.run(work)
    if end == "detach":
        w.db.resume(ends[0]).leave()
    assert (len(ends), w.db.get(w.key)) == (1, "1")


@case()
def run_does_not_end_well_after_its_work_hid_a_failed_commit(w: World) -> None:
    def work(txn: Transaction) -> None:
        if (count := txn.get(w.key)) is None:
            w.db.put(w.key, "10")
        txn.put(w.key, str(int(count or 0) + 1))
        tries(txn.commit, "conflict")

    w.db.run(work)
    assert w.db.get(w.key) == "11"


@case(then=["commit", "outage", "conflict", "death", "death_and_read"])
def run_does_not_repeat_what_an_operator_has_aborted(w: World, then: str) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn.lock([w.key]))
        try:
            if then == "conflict":
                txn.get(w.key + "stock")
                w.db.put(w.key + "stock", "rival")
                txn.lock([w.key + "stock"])
                raise AssertionError("that was a conflict")
        finally:
            w.operator("abort", w.key, "--key")
        if then == "outage":
            raise outage()
        if then.startswith("death"):
            doomed.kill()
        if then.endswith("read"):
            txn.get(w.key + "price")

    doomed, attempts = w.gateway(), list[object]()
    with fails("rolled_back", saying="operator", transient=False):
        w.client(doomed, w.proxy(), lease_ms=LONG_MS).run(work)
    assert len(attempts) == 1


@case()
def run_does_not_repeat_what_has_passed_its_max_hold(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        txn.lock([w.key])
        time.sleep(1.1)

    attempts = list[object]()
    with fails("expired", saying="max_hold", transient=False):
        w.client(max_hold_ms=1000).run(work)
    assert len(attempts) == 1
