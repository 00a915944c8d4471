"""Transactions whose commit checks their reads."""

import contextlib
import functools
import threading

from harness.remote import Transaction, fails
from harness.world import World, case, later


@case(serializable=[False, True], read=["get", "scan"], writes=[False, True])
def a_commit_is_refused_if_what_it_read_has_changed(w: World, serializable: bool, read: str, writes: bool) -> None:
    ending = fails("conflict", transient=True) if serializable else contextlib.nullcontext()
    with ending, w.db.transaction(serializable=serializable) as ann:
        assert not (ann.get(w.key + "bob") if read == "get" else ann.scan(prefix=w.key))
        w.db.put(w.key + "bob", "off duty")
        if writes:
            ann.put(w.key + "ann", "off duty")
    assert bool(w.db.get(w.key + "ann")) == (writes and not serializable)


@case()
def run_keeps_a_limit_that_is_checked_by_a_scan(w: World) -> None:
    def buy(buyer: int, txn: Transaction) -> None:
        sold = txn.scan(prefix=w.key)
        if buyer not in have_looked:
            have_looked.add(buyer)
            together.wait()
        if len(sold) < 2:
            txn.put(f"{w.key}{buyer}", "sold")

    have_looked, together = set[int](), threading.Barrier(6)
    for run in [later(w.db.run, functools.partial(buy, n), serializable=True, attempts=100) for n in range(6)]:
        run.result()
    assert len(w.db.transaction().scan(prefix=w.key)) == 2


@case()
def it_cannot_detach_but_a_resumer_may_be_serializable(w: World) -> None:
    with w.db.transaction(serializable=True) as txn:
        txn.put(w.key + "show", "on")
        with fails("invalid", saying="serializable"):
            txn.detach()
    with fails("conflict"), w.db.resume(w.db.hold(w.key), serializable=True) as txn:
        assert txn.get(w.key + "show") == "on"
        w.db.put(w.key + "show", "cancelled")
    assert (w.db.get(w.key), w.db.held(w.key)) == (None, [w.key])
