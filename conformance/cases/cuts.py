"""Connections that fall silent or stay stuck: "When a stream fails" and "Cuts that lose packets"."""

import time

from harness.remote import Transaction, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


@case(lost=["requests", "replies"])
def run_commits_once_after_a_cut_at_its_commit(w: World, lost: str) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn.lock([w.key]))
        txn.add(w.key, 1)
        if len(attempts) == 1:
            way.stick(lost, "replies")

    way, attempts = w.proxy(), list[object]()
    w.client(way, lease_ms=LONG_MS, timeout_ms=6000).run(work)
    assert (len(attempts), w.db.get(w.key)) == (2 if lost == "requests" else 1, "1")


@case(slow=True)
def a_commit_that_no_gateway_can_settle_is_unknown_and_nothing_invites_a_retry(w: World) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn)
        txn.lock([w.key])
        txn.add(w.key, 1)
        way.cut("replies")

    way, attempts = w.proxy(), list[Transaction]()
    app = w.client(way, lease_ms=LONG_MS, timeout_ms=6000)
    with fails("unknown", transient=False, saying="gateway") as unknown:
        app.run(work)
    with fails("unknown"):
        attempts[0].put(w.key, "twice")
    with fails("unavailable", transient=False):
        app.settle(unknown["token"])
    way.stick()
    assert (app.settle(unknown["token"]), len(attempts), w.db.get(w.key)) == ("committed", 1, "1")
    assert attempts[0].commit()


@case()
def a_rollback_that_is_cut_off_goes_another_way(w: World) -> None:
    with w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=6000).transaction() as txn:
        txn.lock([w.key])
        way.stick()
        txn.rollback()
    w.db.transaction().lock([w.key])


@case(slow=True)
def a_call_on_a_connection_that_a_cut_has_killed_fails_at_its_timeout(w: World) -> None:
    txn = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=3000).transaction()
    txn.lock([w.key])
    way.cut()
    w.wait(6)
    read = later(txn.get, w.key + "price")
    way.stick()
    w.wait(4.5)
    with fails("unavailable", saying="silent"):
        read.result(0)


@case(slow=True)
def a_call_waits_for_tcp_to_resend_it_while_the_gateways_pings_arrive(w: World) -> None:
    with w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=5000).transaction() as txn:
        txn.lock([w.key])
        way.stick("requests")
        read = later(txn.get, w.key + "price")
        w.wait(6)
        way.heal()
        assert read.result() is None
        txn.put(w.key, "ann")
        assert txn.commit()


@case(others_get_pings=[False, True])
def a_first_call_that_is_stuck_begins_again_once_a_new_connection_works(w: World, others_get_pings: bool) -> None:
    w.needs("keep_alive")
    app = w.client(way := w.proxy(), lease_ms=60_000, timeout_ms=90_000)
    app.put(w.key, "ann")
    if others_get_pings:
        app.transaction().lock([w.key])
    way.stick(*["requests"] * others_get_pings)
    assert later(app.get, w.key).result(20) == "ann"


@case(end=["commit", "close"])
def new_transactions_leave_a_silent_connection_and_open_ones_end_on_it(w: World, end: str) -> None:
    app = w.client(way := w.proxy(), lease_ms=60_000, timeout_ms=2000)
    old = app.transaction()
    old.lock([w.key])
    old.put(w.key, "kept")
    way.stick()
    tries(lambda: app.get(w.key), "unavailable")
    assert app.get(w.key) is None
    way.heal()
    assert w.cluster.locks(w.key)
    old.leave() if end == "commit" else app.close()
    eventually(lambda: not w.cluster.locks(w.key))
    assert w.db.get(w.key) == ("kept" if end == "commit" else None)


@case()
def outcomes_are_asked_on_a_new_connection_after_silence(w: World) -> None:
    app = w.client(way := w.proxy(), lease_ms=60_000, timeout_ms=2000)
    txn = app.transaction()
    txn.lock([w.key])
    for _ in range(2):
        way.stick()
        tries(lambda: app.outcome(txn.token()), "unavailable")
        assert app.outcome(txn.token()) == "undecided"
    with fails("rolled_back"):
        txn.commit()


@case(slow=True)
def a_question_survives_a_cut_of_three_quarters_of_its_timeout(w: World) -> None:
    app = w.client(way := w.proxy(), timeout_ms=28_000)
    token = app.run(Transaction.token)
    way.cut()
    outcome = later(app.outcome, token)
    time.sleep(21)
    way.stick()
    assert outcome.result() == "committed"


@case(slow=True)
def a_slow_answer_to_a_question_is_not_cut_off(w: World) -> None:
    app = w.client(way := w.proxy(), timeout_ms=30_000)
    token = app.run(Transaction.token)
    way.refuses = True
    way.cut("replies")
    outcome = later(app.outcome, token)
    time.sleep(5)
    way.heal()
    assert outcome.result() == "committed"


@case()
def silent_gateways_share_one_timeout(w: World) -> None:
    (way := w.proxy()).cut("replies")
    read = later(w.driver.connect([way.address] * 8, timeout_ms=2000).get, w.key)
    eventually(lambda: way.accepted)
    w.wait(6)
    with fails("unavailable", saying="silent", transient=True):
        read.result(0)


@case()
def a_short_timeout_does_not_cut_a_wait_in_line_short(w: World) -> None:
    w.db.hold(w.key)
    with fails("lock_timeout"):
        w.client(timeout_ms=900).transaction().lock([w.key], wait_ms=2000)


@case(slow=True, count=[2, 3])
def a_first_call_that_waits_in_line_fails_at_its_timeout_when_all_gateways_fall_silent(w: World, count: int) -> None:
    ways = [w.proxy() for _ in range(count)]
    w.db.hold(w.key)
    lock = later(w.client(*ways, lease_ms=LONG_MS, timeout_ms=6000).transaction().lock, [w.key], wait_ms=LONG_MS)
    eventually(lambda: w.cluster.has_waiter(w.key))
    for way in ways:
        way.cut("replies")
    w.wait(7.5)
    with fails("unavailable", saying="silent"):
        lock.result(0)


@case(slow=True)
def a_first_call_goes_on_at_another_gateway_with_what_is_left_of_its_wait(w: World) -> None:
    w.db.hold(w.key)
    lock = later(w.client(way := w.proxy(), w.proxy(), lease_ms=LONG_MS).transaction().lock, [w.key], wait_ms=12_000)
    eventually(lambda: w.cluster.has_waiter(w.key))
    time.sleep(9)
    way.close()
    with fails("lock_timeout"):
        lock.result(11.5)
