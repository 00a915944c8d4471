"""A block ends well only if it has committed, or its own work has rolled it back."""

import contextlib

from harness.remote import Transaction, fails, outage
from harness.world import World, case


@case(by_work=[False, True])
def work_succeeds_after_a_rollback_only_if_that_was_its_own(w: World, by_work: bool) -> None:
    attempts = list[Transaction]()

    def work(txn: Transaction) -> None:
        attempts.append(txn)
        txn.lock([w.key])
        txn.put(w.key, "ann")
        txn.call("rollback", **{} if by_work else {"as_watchdog": True})

    with contextlib.nullcontext() if by_work else fails("rolled_back", transient=False):
        w.db.run(work)
    assert (len(attempts), w.db.get(w.key)) == (1, None)


@case()
def a_resumer_that_a_watchdog_has_given_back_neither_succeeds_nor_refunds(w: World) -> None:
    # In Java only `commit` can succeed, and that is `invalid` once the transaction is closed.
    with fails("unavailable", "invalid"), w.db.resume(handle := w.db.hold(w.key)) as txn:
        txn.call("give_back", as_watchdog=True)
    w.db.resume(handle).leave()
    assert w.db.get(w.key) == "ann"


@case()
def run_repeats_no_attempt_that_a_watchdog_has_given_up(w: World) -> None:
    attempts = list[Transaction]()

    def work(txn: Transaction) -> None:
        attempts.append(txn)
        txn.lock([w.key])
        txn.put(w.key, "ann")
        if len(attempts) == 1:
            txn.call("rollback", as_watchdog=True)
            raise outage()

    with fails("unavailable", transient=False):
        w.db.run(work)
    assert (len(attempts), w.db.get(w.key)) == (1, None)


@case(how=["awaited_later", "second_handler", "with_timeout", "beside_another"])
def a_rollback_was_its_own_however_the_work_waited(w: World, how: str) -> None:
    w.needs("tasks")
    with w.db.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        txn.call("plan", how=how)
    with w.db.transaction() as txn:
        assert txn.lock([w.key], wait_ms=0) == [None]


@case(how=["task", "timer"], fires=[False, True])
def a_watchdog_that_the_work_has_armed_counts_only_if_it_fires(w: World, how: str, fires: bool) -> None:
    w.needs("tasks")
    with fails("rolled_back", transient=False) if fires else contextlib.nullcontext(), w.db.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        txn.call("plan", how=how if fires else f"cancelled_{how}")
    with w.db.transaction() as txn:
        assert txn.lock([w.key], wait_ms=0) == [None if fires else "ann"]


@case(how=["slow_task", "failing_task"])
def a_watchdog_in_a_race_does_not_pass_for_the_work(w: World, how: str) -> None:
    w.needs("races")
    attempts = list[Transaction]()

    def sell(txn: Transaction) -> None:
        attempts.append(txn)
        txn.lock([w.key])
        txn.put(w.key, "ann")
        if len(attempts) == 1:
            txn.call("plan", how=how)

    with fails("rolled_back" if how == "slow_task" else "unavailable", transient=False):
        w.db.run(sell)
    assert (len(attempts), w.db.get(w.key)) == (1, None)
