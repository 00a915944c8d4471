"""A holder knows before anybody else gets its locks, and they go at once when it gives them up."""

import time

from harness.balancers import start_balancer
from harness.proxy import Proxy
from harness.remote import Transaction, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


def signal_of(txn: Transaction) -> str:
    return str(txn.call("keep_signal"))


@case(resumed=[False, True], behind=["nothing", "nginx"])
def a_reset_that_only_the_gateway_sees_frees_no_lock_unnoticed(w: World, resumed: bool, behind: str) -> None:
    """nginx passes it on as a cancellation of the stream."""
    app = w.client(way := Proxy(start_balancer(w, behind) if behind == "nginx" else w.cluster.gateway), lease_ms=4000)
    handle = w.db.hold(w.key, lease_ms=4000) if resumed else ""
    txn = app.resume(handle) if resumed else app.transaction()
    txn.lock([w.key])
    way.forget()
    if resumed:
        eventually(lambda: tries(lambda: w.db.resume(handle), "already_resumed"))
    else:
        w.db.transaction().lock([w.key], wait_ms=4000 + 2000)
    assert txn.lease_lost()


@case(hears=[False, True])
def a_gateway_that_ends_a_transaction_frees_its_locks_once_the_holder_knows(w: World, hears: bool) -> None:
    # The write loses its value on the way, and keeps its ttl.
    (way := w.proxy()).rewrites = {b"\x12\x03ann": b"\x7a\x03ann"}
    txn = w.client(way, lease_ms=LONG_MS if hears else 4000).transaction()
    txn.lock([w.key])
    txn.put(w.key, "ann", ttl_ms=1000)
    if not hears:
        way.cut("replies")
    later(txn.get, w.key)
    w.db.transaction().lock([w.key])
    assert txn.lease_lost()


@case()
def a_transaction_that_is_too_large_for_its_gateway_leaves_no_lock(w: World) -> None:
    with fails("overloaded"), w.client(w.gateway("--memory-mib", "1"), lease_ms=LONG_MS).transaction() as txn:
        txn.lock([w.key])
        txn.put_all([(f"{w.key}{number}", "x" * 900_000) for number in range(2)])
        txn.get(w.key)
    w.db.transaction().lock([w.key])


@case(granted=[False, True], behind=["nothing", "nginx", "haproxy-http"])
def a_cancelled_call_frees_the_locks_before_its_block_ends(w: World, granted: bool, behind: str) -> None:
    """If it has been `granted` unheard, the client has no token to `Finish`."""
    w.needs("cancel")
    app = w.client(way := Proxy(w.cluster.gateway if behind == "nothing" else start_balancer(w, behind)))
    app.get(w.key)
    txn = app.transaction(lease_ms=LONG_MS)
    if granted:
        way.cut("replies")
    else:
        txn.lock([w.key])
        w.db.transaction().lock([w.key + "taken"])
    with fails("cancelled"):
        txn.lock([w.key if granted else w.key + "taken"], cancel_after_ms=1500)
    w.db.transaction().lock([w.key])


@case()
def a_process_may_end_as_soon_as_it_has_closed_its_client(w: World) -> None:
    app = w.another_driver().connect([w.cluster.gateway], lease_ms=LONG_MS)
    handle = w.db.hold("hold/" + w.key, lease_ms=LONG_MS)
    app.resume(handle)
    app.transaction().lock([w.key])
    app.close()
    app.driver.process.kill()
    w.db.transaction().lock([w.key])
    eventually(lambda: tries(lambda: w.db.resume(handle), "already_resumed"))


@case(by=["cancel", "rollback", "close"])
def the_signal_comes_before_the_client_gives_its_locks_up(w: World, by: str) -> None:
    w.needs("lease_signal")
    w.db.transaction().lock([w.key + "taken"])
    for seat in (f"{w.key}{number}" for number in range(4)):
        txn = (app := w.client(lease_ms=LONG_MS)).transaction()
        txn.lock([seat])
        signal, rival = signal_of(txn), w.db.transaction()
        assert w.driver.call(signal, "check") is None
        if by == "cancel":
            later(txn.lock, [w.key + "taken"], cancel_after_ms=230)
        else:
            later(txn.rollback if by == "rollback" else app.close)
        rival.lock([seat])
        with fails("expired", transient=True):
            w.driver.call(signal, "check")


@case(resumed=[False, True])
def the_signal_comes_although_the_block_ends_at_once_and_tells_no_resumer_to_refund(w: World, resumed: bool) -> None:
    w.needs("lease_signal")
    w.db.transaction().lock([w.key + "taken"])
    app, handle = w.client(way := w.proxy()), w.db.hold(w.key, lease_ms=2000)
    with fails("unavailable"), app.resume(handle) if resumed else app.transaction() as txn:
        txn.lock([w.key + "mine"])
        signal, waiting = signal_of(txn), later(txn.lock, [w.key + "taken"])
        eventually(lambda: w.cluster.has_waiter(w.key))
        way.reset()
        waiting.result()
    with fails("unavailable" if resumed else "expired", transient=True):
        w.driver.call(signal, "check")
    w.db.resume(handle).leave()


@case(call=["commit", "detach"])
def a_commit_or_a_detach_that_waits_is_no_loss(w: World, call: str) -> None:
    w.needs("lease_signal")
    with w.db.transaction(lease_ms=LONG_MS) as txn:
        txn.lock([w.key])
        signal = signal_of(txn)
        with w.db.transaction() as clerk:
            clerk.lock([w.key + "log"])
            txn.put(w.key + "log", "sold")
            ending = later(txn.detach, publish={w.key: "held"}, under=signal) if call == "detach" else None
            ending = ending or later(txn.call, "commit", under=signal)
            eventually(lambda: ending.done() or w.cluster.has_waiter(w.key))
            time.sleep(0.3)
            assert w.driver.call(signal, "check") is None
            clerk.rollback()
        assert ending.result()
    tries(lambda: w.driver.call(signal, "check"), "cancelled")


@case()
def run_does_not_repeat_work_that_stops_at_its_max_hold(w: World) -> None:
    def work(txn: Transaction) -> None:
        txn.lock([w.key])
        attempts.append(txn)
        txn.call("await_lease_lost")

    w.needs("lease_signal")
    db = w.client(max_hold_ms=1000, lease_ms=LONG_MS)
    for _ in range(3):
        attempts = list[Transaction]()
        with fails("expired", transient=False):
            db.run(work, attempts=2)
        assert len(attempts) <= 1, "the payment is repeated"
