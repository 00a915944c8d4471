"""Transactions that are detached, resumed and ended: "Holds"."""

import contextlib
import functools
import threading
import time

from harness.proxy import Proxy
from harness.remote import Transaction, declined, fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


def paid_hold(w: World, lease_ms: int = 2000) -> str:
    return w.db.hold(w.key, lease_ms=lease_ms)


@case()
def a_hold_outlives_its_gateway_and_its_resumer_keeps_it(w: World) -> None:
    gateway, seat = w.gateway(), w.key + "seat"
    with w.client(gateway, name="ann", lease_ms=2000).transaction() as txn:
        txn.lock([seat])
        txn.put(seat, "ann")
        handle = txn.detach()
        with fails("detached"):
            txn.commit()
    gateway.kill()
    with w.db.resume(handle) as resumed:
        with fails("already_resumed", transient=True):
            w.db.resume(handle)
        [lock] = w.cluster.locks(seat)
        for _ in range(3):
            began = time.monotonic()
            with fails("lock_timeout", keys=[seat]) as error:
                w.db.transaction().lock([w.key + "other", seat], wait_ms=3000)
            # The holder goes unnamed only if the shard has been silent for 0.2 s after the wait.
            if error.get("holder") or time.monotonic() - began < 3.2:
                break
        assert (error["holder"], error["holder_name"]) == (lock["holder"], "ann")
        assert not resumed.lease_lost()
        assert w.db.held(w.key + "s") == [seat]
    assert w.db.get(seat) == "ann"
    for call in lambda: w.db.resume(handle), lambda: w.db.extend(handle, 1000):
        with fails("committed", transient=False):
            call()
    with fails("invalid"):
        w.db.resume(handle[:-1])


@case()
def an_extended_hold_keeps_its_handle_and_an_ended_one_is_not_transient(w: World) -> None:
    with w.db.transaction() as txn:
        txn.put(w.key, "ann")
        old = txn.detach(900_000)
    for handle, ttl_ms in (old, 0), (old, 86_401_000), (old, -1), (old, 2**40), (old[:-1], 60_000):
        with fails("invalid"):
            w.db.extend(handle, ttl_ms)
    assert 600_000 < w.db.extend(old, 1000) <= 900_000
    with w.db.resume(old) as txn:
        assert 86_000_000 < w.db.extend(old, 86_400_000) <= 86_400_000
        new = txn.next_handle()
        assert txn.detach() == new
        for call in functools.partial(txn.put, w.key, "bob"), txn.rollback:
            with fails("detached"):
                call()
    for use in w.db.resume, functools.partial(w.db.extend, ttl_ms=60_000):
        with fails("replaced", transient=False):
            use(old)
    with w.db.resume(new) as txn:
        txn.rollback()
    for use in w.db.resume, functools.partial(w.db.extend, ttl_ms=60_000):
        with fails("rolled_back", transient=False):
            use(new)


@case()
def a_hold_outlives_a_resumer_that_fails(w: World) -> None:
    handle = paid_hold(w)
    with fails("application"), w.db.resume(handle) as txn:
        txn.put(w.key, "half done")
        raise declined()
    with fails("invalid"):
        w.db.resume(handle[:-32] + "0" * 32)
    w.db.resume(handle).leave()
    assert w.db.get(w.key) == "ann"
    with fails("invalid"):
        w.db.resume(handle[:-32] + "0" * 32)


@case()
def a_hold_that_nobody_resumes_is_handed_on(w: World) -> None:
    seats = [f"{w.key}{seat}" for seat in range(8)]
    for ttl_ms in 200, 1000, 5000:
        txn = w.db.transaction(lease_ms=LONG_MS)
        txn.lock(seats)
        began = time.monotonic()
        if handle := tries(functools.partial(txn.detach, ttl_ms), "expired", "unavailable"):
            break
        assert time.monotonic() - began > ttl_ms / 1000, "only a detach that outlasts its ttl may fail"
    assert handle
    txn.leave()
    w.db.run(lambda txn: txn.lock(seats))
    with fails("expired", transient=False):
        w.db.resume(handle)


@case()
def a_detach_waits_for_its_row_as_long_as_the_client_says(w: World) -> None:
    with w.db.transaction() as holder:
        holder.lock([w.key])
        with fails("lock_timeout"):
            later(w.client(lock_wait_ms=100).hold, w.key).result(20)
        handle = later(paid_hold, w)
        eventually(lambda: w.cluster.has_waiter(w.key))
        holder.put(w.key, "bob")
    w.db.resume(handle.result()).leave()
    assert w.db.get(w.key) == "ann"


@case(rolls_back=[False, True])
def a_resumer_whose_gateway_dies_goes_on_through_another(w: World, rolls_back: bool) -> None:
    handle, doomed = paid_hold(w), w.gateway()
    webhook = w.client(doomed, w.proxy())
    txn = webhook.resume(handle)
    doomed.kill()
    if rolls_back:
        txn.rollback()
        assert w.db.held(w.key) == []
    else:
        with fails("unavailable", transient=True):
            txn.leave()
        webhook.resume(handle).leave()
    assert w.db.get(w.key) == (None if rolls_back else "ann")


@case(locks=[False, True])
def a_first_detach_whose_handle_is_lost_leaves_no_hold(w: World, locks: bool) -> None:
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=6000)
    with fails("unavailable", transient=True), app.transaction() as txn:
        if locks:
            txn.lock([w.key + "more"])
        txn.put(w.key, "ann")
        with w.db.transaction() as holder:
            holder.lock([w.key])
            detaching = later(txn.detach)
            eventually(lambda: w.cluster.has_waiter(w.key))
            way.stick("replies")
            holder.rollback()
        detaching.result()
    assert w.db.transaction().lock([w.key, w.key + "more"]) == [None, None]


@case(slow=True, lost=["requests", "replies"])
def a_second_detach_whose_answer_is_lost_leaves_one_handle_that_works(w: World, lost: str) -> None:
    """The timeout is the lease, so the client gives up its gateway just as that gives up the client."""
    handle, webhook = paid_hold(w, 10_000), w.client(way := w.proxy(), w.proxy(), timeout_ms=10_000)
    with fails("unavailable") if lost == "requests" else contextlib.nullcontext(), webhook.resume(handle) as txn:
        txn.put(w.key, "checked")
        way.cut(lost)
        handle = txn.detach()
    w.db.resume(handle).leave()
    assert w.db.get(w.key) == ("ann" if lost == "requests" else "checked")


@case()
def a_second_detach_gets_its_handle_although_the_gateway_gave_it_up(w: World) -> None:
    handle, (gateway, links) = paid_hold(w), w.gateway_with_links()

    def step() -> bool:
        """Lets the nodes' replies pass one by one, until the shard has detached."""
        time.sleep(0.1)
        if not tries(lambda: [w.db.extend(handle, 600_000)], "replaced"):
            return True
        for link in links:
            link.heal()
            link.cut("replies")
        return False

    with w.client(way := Proxy(gateway.address), w.proxy(), timeout_ms=20_000).resume(handle) as txn:
        for link in links:
            link.cut("replies")
        detaching = later(txn.detach)
        eventually(step)
        # The gateway has not heard that, and now takes the client for dead.
        way.cut("requests")
        handle = detaching.result()
    w.db.resume(handle).leave()
    assert w.db.get(w.key) == "ann"


@case()
def a_second_detach_gets_its_handle_on_a_new_connection(w: World) -> None:
    with w.client(way := w.proxy(), timeout_ms=6000).resume(paid_hold(w, 5000)) as txn:
        way.stick("replies")
        handle = txn.detach()
    w.db.resume(handle).leave()
    assert w.db.get(w.key) == "ann"


@case(slow=True)
def a_block_does_not_end_well_after_its_detach_failed(w: World) -> None:
    with fails("unavailable"), w.client(way := w.proxy()).resume(paid_hold(w)) as txn:
        way.close()
        with fails("unavailable"):
            txn.detach()
    assert (w.db.get(w.key), w.db.held(w.key)) == (None, [w.key])


@case(slow=True)
def a_slow_detach_does_not_keep_a_later_one_from_shortening_the_hold(w: World) -> None:
    rival = w.db.transaction()
    rival.lock([w.key])
    with w.client(lock_wait_ms=LONG_MS).transaction() as txn:
        txn.put(w.key, "ann")
        detached = later(txn.detach, 12_000)
        time.sleep(6.5)
        rival.leave()
        handle = detached.result()
    with w.db.resume(handle) as txn:
        handle = txn.detach(3000)
    time.sleep(3.5)
    with fails("expired"):
        w.db.resume(handle)


@case()
def a_slow_resume_is_not_taken_for_a_dead_gateway(w: World) -> None:
    handle, (gateway, links) = paid_hold(w, 60_000), w.gateway_with_links()
    for link in links:
        link.cut("replies")
        threading.Timer(5, link.heal).start()
    w.client(gateway, timeout_ms=4000).resume(handle).leave()
    assert w.db.get(w.key) == "ann"


@case()
def a_resumer_cannot_end_a_hold_that_another_has_resumed_since(w: World) -> None:
    handle = paid_hold(w)
    stale, others = w.client(way := w.proxy()).resume(handle), list[Transaction]()
    way.cut("requests")
    eventually(lambda: tries(lambda: others.append(w.db.resume(handle)), "already_resumed") or others)
    others[0].give_back()
    way.heal()
    eventually(stale.lease_lost)
    with fails("unavailable"):
        stale.get(w.key)
    with fails("already_resumed"):
        stale.rollback()
    w.db.resume(handle).leave()
    with fails("committed"):
        stale.rollback()
    assert w.db.get(w.key) == "ann"


@case()
def an_earlier_resumers_rollback_does_not_keep_a_later_one_from_ending_the_hold(w: World) -> None:
    handle = paid_hold(w, LONG_MS)
    (earlier := w.db.resume(handle)).give_back()
    (last := w.db.resume(handle)).give_back()
    for _ in range(2):
        with fails("already_resumed"):
            earlier.rollback()
    assert w.db.held(w.key) == [w.key]
    last.rollback()
    assert w.db.held(w.key) == []


@case(slow=True, fault=["death", "cut"])
def a_resumers_rollback_returns_only_once_the_hold_has_ended(w: World, fault: str) -> None:
    handle, doomed = paid_hold(w), w.gateway()
    txn = w.client(way := Proxy(doomed.address), timeout_ms=6000).resume(handle)
    way.targets, way.refuses = [w.cluster.gateway], fault == "death"
    doomed.kill() if fault == "death" else way.cut()
    with fails("unavailable", saying="may not have ended"):
        txn.rollback()
    assert w.db.held(w.key) == [w.key]
    dials, rollback = way.accepted, later(txn.rollback)
    eventually(lambda: way.accepted > dials)
    way.stick()
    way.refuses = False
    rollback.result()
    with fails("rolled_back", transient=False):
        w.db.resume(handle)


@case()
def a_resumers_rollback_leaves_a_connection_that_is_stuck(w: World) -> None:
    txn = w.client(way := w.proxy(), timeout_ms=30_000).resume(paid_hold(w, LONG_MS))
    way.stick()
    txn.rollback()
    assert w.db.held(w.key) == []


@case(slow=True, call=["commit", "detach"])
def a_resumers_rollback_says_that_its_unanswered_call_took_effect(w: World, call: str) -> None:
    txn = w.client(way := w.proxy(), timeout_ms=4000).resume(paid_hold(w, LONG_MS))
    way.cut("replies")
    with fails("unknown" if call == "commit" else "unavailable"):
        getattr(txn, call)()
    way.reset()
    for _ in range(2):
        with fails("committed" if call == "commit" else "detached"):
            txn.rollback()
    if call == "detach":
        w.db.resume(txn.next_handle()).leave()
    assert w.db.get(w.key) == "ann"


@case(call=["detach", "publish"], first=["lock", "token"])
def a_late_answer_vouches_for_no_hold_that_max_hold_has_ended(w: World, call: str, first: str) -> None:
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    txn = app.transaction(max_hold_ms=2000)
    # On a busy machine, an earlier call may be the one that fails.
    with fails("expired"):
        _ = txn.lock([w.key]) if first == "lock" else txn.token()
        way.cut("replies")
        answer = later(txn.detach, 600_000, {w.key: "held"} if call == "publish" else None)
        time.sleep(2.5)
        w.db.run(lambda other: other.lock([w.key]))
        way.heal()
        answer.result()


@case(slow=True)
def a_resumers_late_answer_vouches_for_no_hold_that_max_hold_has_ended(w: World) -> None:
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    basket = w.db.transaction(lease_ms=LONG_MS, max_hold_ms=10_000)
    basket.lock([w.key])
    ends = time.monotonic() + 10
    txn = app.resume(basket.detach(600_000))
    way.cut("replies")
    answer = later(txn.detach, 600_000)
    time.sleep(max(0, ends - time.monotonic()))
    w.db.run(lambda other: other.lock([w.key]))
    way.heal()
    with fails("expired"):
        answer.result()


@case(call=["detach", "publish", "extend"], late_ms=[3500, 6500])
def a_late_answer_vouches_for_no_hold_that_has_run_out(w: World, call: str, late_ms: int) -> None:
    """The ttl is 6 s. An answer that has used up half of it is followed by another call."""
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    txn, rows = app.transaction(), {w.key: "held"} if call == "publish" else None
    txn.lock([w.key])
    handle = w.db.run(lambda other: other.lock([w.key + "other"]) and other.detach(6000)) if call == "extend" else ""
    way.cut("replies")
    answer = later(app.extend, handle, 6000) if handle else later(txn.detach, 6000, rows)
    time.sleep(late_ms / 1000)
    if late_ms > 6000:
        w.db.transaction().lock([w.key + "other" if handle else w.key])
    healed_at = time.monotonic()
    way.heal()
    if late_ms > 6000:
        with fails("expired"):
            answer.result()
    # Only a busy machine lets it run out meanwhile.
    elif result := tries(answer.result, "expired"):
        left_ms = w.db.extend(handle or str(result), 1)
        assert left_ms > 5500 - 1000 * (time.monotonic() - healed_at), "its ttl has not been started again"
