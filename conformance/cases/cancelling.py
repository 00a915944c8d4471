"""Calls that the application gives up, and the signal that has it give up a payment."""

import time

from harness.remote import Transaction, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


@case()
def a_commit_that_is_cancelled_while_it_waits_never_happens(w: World) -> None:
    w.needs("cancel_any")
    with w.db.transaction(lease_ms=LONG_MS) as holder:
        holder.lock([w.key])
        txn = w.client(lease_ms=LONG_MS, lock_wait_ms=LONG_MS).transaction()
        txn.lock([w.key + "mine"])
        txn.put(w.key, "bob")
        # Only a busy machine takes so long to settle it that it is unknown.
        with fails("cancelled", "unknown") as failure:
            txn.call("commit", cancel_after_ms=1000)
        assert failure["kind"] == "cancelled" or w.db.settle(failure["token"]) == "rolled_back"
    assert w.db.transaction().lock([w.key, w.key + "mine"]) == [None, None]


@case()
def a_commit_that_is_cancelled_too_late_is_not_reported_as_cancelled(w: World) -> None:
    w.needs("cancel_any")
    txn = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=LONG_MS).transaction()
    txn.lock([w.key])
    txn.put(w.key, "ann")
    way.cut("replies")
    commit = later(txn.call, "commit", cancel_after_ms=4000)
    eventually(lambda: w.db.get(w.key))
    # It does not wait out the timeout.
    with fails("unknown"):
        commit.result(30)
    way.heal()
    assert txn.commit()


@case()
def work_that_fails_after_an_unknown_commit_does_not_pass_for_a_rollback(w: World) -> None:
    def work(txn: Transaction) -> None:
        txn.lock([w.key])
        txn.add(w.key, 1)
        way.cut("replies")
        tries(txn.commit, "unknown")
        w.db.transaction().lock([""])

    w.needs("cancel_any")
    way = w.proxy()
    with fails("unknown", transient=False):
        w.client(way, lease_ms=LONG_MS, timeout_ms=4000).run(work)
    assert w.db.get(w.key) == "1"


@case(heavy=True)
def a_storm_of_cancelled_calls_costs_no_neighbour_its_locks(w: World) -> None:
    """HTTP/2 servers close a connection that resets too many streams."""
    w.needs("cancel")
    app = w.client(lease_ms=LONG_MS, timeout_ms=60_000)
    with app.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        for hurried in [
            later(lambda: [tries(lambda: app.get(w.key, cancel_after_ms=1), "cancelled") for _ in range(40)])
            for _ in range(40)
        ]:
            hurried.result()
    assert w.db.get(w.key) == "ann"


@case()
def a_buffered_write_keeps_what_it_was_given(w: World) -> None:
    w.needs("reuse")
    with w.db.transaction() as txn:
        txn.put(w.key, "ann")
        w.driver.call(None, "reuse")
    assert w.db.get(w.key) == "ann"


@case(slow=True, cut=["requests", "replies"])
def the_signal_comes_to_a_holder_that_is_cut_off_and_not_before(w: World, cut: str) -> None:
    w.needs("lease_signal")
    txn = w.client(way := w.proxy(), lease_ms=12_000, timeout_ms=LONG_MS).transaction()
    txn.lock([w.key])
    signal = later(txn.call, "await_lease_lost")
    time.sleep(13)
    assert not signal.done()
    way.cut(cut)
    w.db.transaction().lock([w.key])
    assert txn.lease_lost()
    # It is a thread's work, which a busy machine can delay.
    w.wait(0.5)
    with fails("expired", transient=True):
        signal.result(0)


@case()
def a_watch_leaves_a_paused_gateway_though_each_wait_is_cancelled(w: World) -> None:
    w.needs("cancel_any")
    paused = w.gateway()
    watch = w.client(paused, w.proxy(), timeout_ms=4000).watch(prefix=w.key)
    paused.pause()
    w.db.put(w.key, "sold")
    eventually(lambda: tries(lambda: watch.next(cancel_after_ms=1000), "cancelled", "unavailable"), 30)
