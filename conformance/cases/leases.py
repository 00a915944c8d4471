"""The lease promises, with the client's process as the holder: "Leases"."""

import signal
import time

from harness.balancers import start_balancer
from harness.proxy import Proxy
from harness.remote import Transaction, fails
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later

LEASE_MS = 2000


def holder(w: World, address: str = "", lease_ms: int = LEASE_MS) -> Transaction:
    """In a process of its own."""
    txn = w.another_driver().connect([address or w.cluster.gateway], lease_ms=lease_ms).transaction()
    txn.lock([w.key])
    txn.put(w.key, "victim")
    return txn


def take_over(w: World) -> None:
    with w.db.transaction() as txn:
        assert txn.lock([w.key], wait_ms=LEASE_MS + 2000) == [None]
        txn.put(w.key, "rival")


@case()
def a_holder_that_is_only_slow_keeps_its_lock(w: World) -> None:
    with holder(w) as txn:
        with fails("lock_timeout"):
            w.db.transaction(lease_ms=LEASE_MS).lock([w.key], wait_ms=2.5 * LEASE_MS)
        assert not txn.lease_lost()
    assert w.db.get(w.key) == "victim"


@case(slow=True)
def a_lease_does_not_count_from_before_a_slow_dial(w: World) -> None:
    """A process that has just started can take seconds over its first connection."""
    (way := w.proxy()).cut()
    with w.client(way, lease_ms=5000, timeout_ms=LONG_MS).transaction() as txn:
        locking = later(txn.lock, [w.key])
        eventually(lambda: way.accepted > 0)
        time.sleep(5.5)
        way.heal()
        assert locking.result() == [None]
        # A keep-alive session's first report comes a little later.
        for _ in range(10):
            assert not txn.lease_lost()
            time.sleep(0.05)


@case()
def a_paused_holder_loses_its_lock_to_the_next(w: World) -> None:
    with fails("expired", transient=True), holder(w) as txn:
        txn.driver.process.send_signal(signal.SIGSTOP)
        take_over(w)
        txn.driver.process.send_signal(signal.SIGCONT)
        assert txn.lease_lost()
    assert w.db.get(w.key) == "rival"


@case()
def a_paused_holder_gets_no_second_lease_when_its_gateway_dies(w: World) -> None:
    doomed = w.gateway()
    holder(w, doomed.address, lease_ms=6000).driver.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    doomed.kill()
    assert w.db.transaction().lock([w.key], wait_ms=6000 + 2000 - 5000) == [None]


@case(slow=True)
def a_holder_that_pauses_for_less_than_its_lease_keeps_its_lock(w: World) -> None:
    db = w.another_driver().connect([w.cluster.gateway], lease_ms=6000)
    # A process's first transaction can take seconds, in which it echoes nothing.
    db.run(lambda txn: txn.lock([w.key]))
    while True:
        began, txn = time.monotonic(), db.transaction()
        txn.lock([w.key])
        txn.put(w.key, "victim")
        db.driver.process.send_signal(signal.SIGSTOP)
        time.sleep(4.5)
        db.driver.process.send_signal(signal.SIGCONT)
        db.driver.call(None, "sleep", for_ms=0)
        if time.monotonic() - began < 5.5:
            break
        # A busy machine has stretched the pause to about a lease, so it shows nothing.
        txn.rollback()
    time.sleep(2.5)
    txn.leave()
    assert w.db.get(w.key) == "victim"


@case()
def a_killed_holder_loses_its_lock(w: World) -> None:
    holder(w).driver.process.kill()
    take_over(w)


@case()
def a_killed_holder_keeps_its_lock_for_its_lease_unless_it_is_settled(w: World) -> None:
    """Its gateway cannot tell that from a reset which the holder knows nothing of."""
    token = (txn := holder(w, lease_ms=LONG_MS)).token()
    txn.driver.process.kill()
    with fails("lock_timeout"):
        w.db.transaction().lock([w.key], wait_ms=1500)
    assert w.db.settle(token) == "rolled_back"
    take_over(w)


@case(cut=["requests", "replies", "requests+replies"])
def a_holder_that_is_cut_off_knows_it_and_loses_its_lock(w: World, cut: str) -> None:
    way = w.proxy()
    with fails("expired"), holder(w, way.address) as txn:
        way.cut(*cut.split("+"))
        take_over(w)
        assert txn.lease_lost()
        way.heal()
    assert w.db.get(w.key) == "rival"


@case(slow=True)
def a_zombie_cannot_commit_even_if_nobody_wanted_its_row(w: World) -> None:
    with fails("expired"), holder(w, lease_ms=5000) as txn:
        txn.driver.process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        assert w.cluster.locks(w.key, patience=0) == []
        time.sleep(6)
        txn.driver.process.send_signal(signal.SIGCONT)
    assert w.db.get(w.key) is None


@case()
def a_holder_that_is_cut_off_while_its_commit_waits_loses_its_locks(w: World) -> None:
    blocker = w.db.transaction()
    blocker.lock([w.key + "busy"])
    txn = w.client(way := w.proxy(), lease_ms=LEASE_MS, timeout_ms=2000).transaction()
    txn.lock([w.key])
    txn.put(w.key + "busy", "victim")
    way.cut("replies")
    with fails("unknown") as unknown:
        txn.commit()
    take_over(w)
    blocker.rollback()
    assert w.db.outcome(unknown["token"]) == "rolled_back"


@case()
def an_event_loop_that_is_blocked_for_a_lease_loses_its_locks_and_knows_at_once(w: World) -> None:
    w.needs("stall")
    with fails("expired", transient=True), holder(w) as txn:
        assert txn.call("stall", for_ms=6000)
        assert txn.lease_lost(), "the pings that have waited prove nothing"
    assert w.db.get(w.key) is None


@case(slow=True)
def an_event_loop_that_is_blocked_for_longer_than_the_timeout_does_not_blame_the_gateway(w: World) -> None:
    w.needs("stall")
    with w.client(way := w.proxy(), lease_ms=60_000, timeout_ms=6000).transaction() as txn:
        txn.lock([w.key])
        way.cut("replies")
        locking = later(txn.lock, [w.key + "more"])
        eventually(lambda: w.db.held(w.key + "more"))
        txn.call("stall", for_ms=6500)
        time.sleep(0.3)
        way.heal()
        locking.result()
        assert not txn.lease_lost()
        txn.put(w.key, "ann")
    assert w.db.get(w.key) == "ann"


@case(slow=True, behind_nginx=[False, True])
def an_event_loop_that_is_only_busy_keeps_its_locks(w: World, behind_nginx: bool) -> None:
    """Behind nginx each stream has a connection of its own, so only a transaction's own pings renew it."""
    w.needs("event_loop")
    app = w.client(start_balancer(w, "nginx") if behind_nginx else w.cluster.gateway, lease_ms=10_000)
    with app.transaction() as early:
        early.lock([w.key])
        late = app.transaction()
        busy = later(w.driver.call, None, "busy", for_ms=35_000, round_ms=2500)
        time.sleep(1)
        late.lock([w.key + "late"])
        busy.result()
        for txn, key in (early, w.key), (late, w.key + "late"):
            txn.put(key, "ann")
        late.leave()
    assert w.db.get(w.key) == w.db.get(w.key + "late") == "ann"


@case(slow=True, kind=["haproxy-http", "nginx-with-its-size-limit"])
def a_busy_event_loop_that_writes_much_keeps_its_locks(w: World, kind: str) -> None:
    """The last request takes many rounds, and its stream must move meanwhile. No new connection can renew a lease."""
    w.needs("event_loop")
    app = w.client(way := Proxy(start_balancer(w, kind)), lease_ms=5000, timeout_ms=60_000)
    writer, neighbour = app.transaction(), app.transaction()
    rows = [(w.key + "a", "a" * 750_000), (w.key + "b", "b" * 400_000), (w.key + "c", "bob")]
    for locking in [later(writer.lock, [rows[0][0]]), later(neighbour.lock, [rows[2][0]])]:
        locking.result()
    way.refuses = True
    writer.put(*rows[0])
    writer.lock([rows[1][0]])
    writer.put(*rows[1])
    neighbour.put(*rows[2])
    busy = later(w.driver.call, None, "busy", for_ms=20_000, round_ms=800)
    time.sleep(1)
    assert writer.commit()
    busy.result()
    assert neighbour.commit()
    assert w.db.run(lambda txn: txn.scan(prefix=w.key)) == rows


@case(slow=True)
def an_event_loop_that_was_busy_and_then_hangs_loses_its_locks_in_time(w: World) -> None:
    w.needs("event_loop")
    with fails("expired"), holder(w) as txn:
        txn.driver.call(None, "busy", for_ms=1500, round_ms=100)
        hanging = later(txn.call, "stall", for_ms=7000)
        take_over(w)
        assert hanging.result()
    assert w.db.get(w.key) == "rival"


@case(holds=[1, 8])
def pings_that_come_late_prove_nothing(w: World, holds: int) -> None:
    """As after a pause, when they wait in the socket."""
    ann = w.client(way := w.proxy(), lease_ms=LEASE_MS)
    txns = {f"{w.key}{number}": ann.transaction() for number in range(holds)}
    for key, txn in txns.items():
        txn.lock([key])
    way.cut("replies")
    w.db.transaction().lock(list(txns))
    way.trickle()
    for _ in range(50):
        assert all(txn.lease_lost() for txn in txns.values())
        time.sleep(0.01)


@case()
def the_lease_is_lost_once_the_stream_has_broken(w: World) -> None:
    txn = w.client(way := w.proxy(), lease_ms=LONG_MS).transaction()
    assert not txn.lease_lost()
    txn.lock([w.key])
    assert not txn.lease_lost()
    way.close()
    eventually(txn.lease_lost)
    with fails("unavailable", transient=True):
        txn.get(w.key + "price")
    txn.rollback()
    assert txn.lease_lost()


@case()
def an_answer_does_not_hide_that_the_lease_is_lost(w: World) -> None:
    gateway, links = w.gateway_with_links()
    txn = w.client(gateway, lease_ms=LEASE_MS).transaction()
    txn.lock([w.key])
    for link in links:
        link.cut("requests")
    read = later(txn.get, w.key + "price")
    w.db.put(w.key, "bob")
    assert txn.lease_lost()
    for link in links:
        link.heal()
    read.exception()
    assert txn.lease_lost()


@case(resumed=[False, True])
def the_lease_is_lost_before_max_hold_frees_the_seat(w: World, resumed: bool) -> None:
    ann = w.db.transaction(max_hold_ms=5300)
    ann.lock([w.key])
    if resumed:
        ann = w.db.resume(ann.detach())
    w.db.transaction().lock([w.key])
    assert ann.lease_lost()


@case(slow=True)
def one_echo_keeps_many_holds(w: World) -> None:
    w.needs("keep_alive")
    app = w.client(way := w.proxy())
    holds = [app.transaction() for _ in range(50)]
    for number, txn in enumerate(holds):
        txn.lock([f"{w.key}{number}"])
    before = way.bytes_read["requests"]
    time.sleep(7)
    # An echo has a ping's number, and says whose it is.
    assert way.bytes_read["requests"] - before < 7 * len(holds) / 2 * 10
    eventually(lambda: not any(txn.lease_lost() for txn in holds))
    assert all(txn.commit() for txn in holds)


@case(slow=True, stuck=["requests", "requests+replies"])
def a_lease_outlasts_a_stuck_connection_unless_its_transaction_was_given_up(w: World, stuck: str) -> None:
    w.needs("keep_alive", "detour")
    app = w.client(way := w.proxy(), lease_ms=8000)
    kept, dropped = app.transaction(), app.transaction()
    kept.lock([w.key])
    dropped.lock([w.key + "dropped"])
    way.stick(*stuck.split("+"))
    with w.db.transaction() as rival:
        # A rollback would go another way, but the word of a cancellation is stuck.
        if can_cancel := "cancel" in w.driver.features:
            with fails("cancelled"):
                dropped.get(w.key, cancel_after_ms=1)
            rival.lock([w.key + "dropped"], wait_ms=15_000)
        with fails("lock_timeout"):
            rival.lock([w.key], wait_ms=2000 if can_cancel else 10_000)
    way.heal()
    eventually(lambda: not kept.lease_lost())
    kept.put(w.key, "ann")
    kept.leave()
    assert w.db.get(w.key) == "ann"


@case(slow=True)
def a_connection_that_stays_stuck_loses_its_locks(w: World) -> None:
    app = w.client(way := w.proxy(), lease_ms=LEASE_MS, timeout_ms=6000)
    with fails("expired", "rolled_back"), app.transaction() as txn:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        way.stick()
        w.db.put(w.key, "bob")
        assert txn.lease_lost()
    assert w.db.get(w.key) == "bob"


@case(slow=True, heavy=True, direction=["requests", "replies"])
def a_message_may_take_longer_than_the_timeout_on_a_slow_link(w: World, direction: str) -> None:
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=5000)
    way.bytes_per_second[direction] = 130_000
    with app.transaction() as txn:
        txn.put(w.key, "x" * 2**20)
    assert app.get(w.key) == "x" * 2**20
    assert way.bytes_read[direction] < 1.2 * 2**20, "it was sent once"
