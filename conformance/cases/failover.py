"""Gateways that die, pause or stop: "When a stream fails"."""

import contextlib
import functools
import signal
import time

from harness.proxy import Proxy
from harness.remote import ABSENT, Transaction, fails, tries
from harness.servers import eventually, reserved_address
from harness.world import LONG_MS, World, case, later


@case(slow=True)
def a_crowd_whose_gateway_dies_commits_each_checkout_once(w: World) -> None:
    def checkout(seat: str, txn: Transaction) -> None:
        txn.lock_if({seat: ABSENT})
        txn.put(seat, "sold")
        txn.add(w.key, 1)
        begun.append(seat)
        if len(begun) >= 100:
            doomed.process.kill()

    def buy(buyer: int) -> None:
        for number in range(10):
            app.run(functools.partial(checkout, f"{w.key}{buyer}/{number}"))

    doomed, begun = w.gateway(), list[str]()
    app = w.client(doomed, w.proxy(), lease_ms=LONG_MS, timeout_ms=6000)
    for buyer in [later(buy, buyer) for buyer in range(20)]:
        buyer.result()
    assert len(begun) > 200, "some work was interrupted"
    assert w.db.get(w.key) == "200"


@case(others=[1, 0])
def a_gateway_dies_with_the_answer_to_a_commit(w: World, others: int) -> None:
    def work(txn: Transaction) -> None:
        attempts.append(txn.lock([w.key]))
        txn.put(w.key, "once")
        way.cut("replies")

    doomed, attempts = w.gateway(), list[object]()
    way = Proxy(doomed.address)
    running = later(w.client(way, *[w.proxy()] * others, timeout_ms=2000).run, work)
    eventually(lambda: w.db.get(w.key))
    doomed.kill()
    way.close()
    if others:
        running.result()
    else:
        with fails("unknown", transient=False) as unknown:
            running.result()
        assert w.db.outcome(unknown["token"]) == "committed"
    assert attempts == [[None]]


@case()
def a_commit_stuck_in_a_paused_gateway_is_settled_for_good(w: World) -> None:
    paused = w.gateway()
    app = w.client(paused, w.proxy(), lease_ms=60_000, timeout_ms=2000)
    txn = app.transaction()
    txn.put(w.key, "late")
    token = txn.token()
    paused.pause()
    with fails("rolled_back"):
        txn.commit()
    paused.process.send_signal(signal.SIGCONT)
    paused.process.terminate()
    paused.process.wait()
    assert (app.get(w.key), app.outcome(token)) == (None, "rolled_back")


@case()
def a_first_call_moves_on_from_a_paused_gateway(w: World) -> None:
    paused = w.gateway()
    app = w.client(paused, w.proxy(), timeout_ms=6000)
    app.get(w.key)
    paused.pause()
    with app.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
    assert w.db.get(w.key) == "ann"


@case()
def a_first_call_moves_on_from_gateways_that_cannot_be_dialled(w: World) -> None:
    with contextlib.ExitStack() as stack:
        addresses = [w.cluster.gateway, *(stack.enter_context(reserved_address()) for _ in range(3))]
        for _ in range(10):
            with fails("insufficient"):
                w.driver.connect(addresses, lease_ms=LONG_MS).transaction().take(w.key, 1)


@case()
def it_leaves_a_paused_gateway_though_each_call_is_cancelled(w: World) -> None:
    w.needs("cancel")
    paused = w.gateway()
    app = w.client(paused, w.proxy(), timeout_ms=4000)
    app.put(w.key, "ann")
    paused.pause()
    eventually(lambda: tries(lambda: app.get(w.key, cancel_after_ms=1000), "cancelled") == "ann", 30)


@case(slow=True)
def it_leaves_a_gateway_that_is_cut_off_from_the_cluster(w: World) -> None:
    gateway, links = w.gateway_with_links()
    for link in links:
        link.cut("requests")
    assert w.client(gateway, w.proxy(), timeout_ms=60_000).run(lambda txn: txn.get(w.key), attempts=2) is None


@case()
def a_gateway_that_stops_lets_open_transactions_finish_and_new_ones_move(w: World) -> None:
    leaving = w.gateway()
    app = w.client(leaving, spare := w.proxy())
    with app.transaction() as txn:
        txn.lock([w.key])
        leaving.process.terminate()
        eventually(lambda: app.get(w.key) is None and spare.accepted)
        time.sleep(1)
        assert leaving.process.poll() is None
        txn.put(w.key, "finished")
    assert leaving.process.wait(10) == 0
    assert app.get(w.key) == "finished"


@case()
def a_rollback_during_the_first_call_does_not_send_that_elsewhere(w: World) -> None:
    txn = w.client(w.proxy(), w.proxy()).transaction()
    with w.db.transaction() as holder:
        holder.lock([w.key])
        waiting = later(txn.lock, [w.key])
        eventually(lambda: w.cluster.has_waiter(w.key))
        txn.rollback()
    with fails("rolled_back", transient=False):
        waiting.result()
    eventually(lambda: w.cluster.locks(w.key) == [])


@case()
def clients_spread_over_their_gateways(w: World) -> None:
    ways = w.proxy(), w.proxy()
    for _ in range(40):
        w.driver.connect([way.address for way in ways]).get(w.key)
    assert all(way.accepted for way in ways)


@case()
def it_dials_a_gateway_that_has_just_refused_it_when_the_other_does(w: World) -> None:
    ways = [w.proxy(), w.proxy()]
    app = w.client(*ways)
    app.put(w.key, "ann")
    for down, up in [ways, ways[::-1]] * 5:
        down.refuses, up.refuses = True, False
        down.reset()
        # This one may have been sent before the client saw its connection break.
        tries(lambda: app.get(w.key), "unavailable")
        assert app.get(w.key) == "ann"
