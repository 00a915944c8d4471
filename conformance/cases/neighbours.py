"""Neither data nor other calls cost a holder its locks: "Leases" and "The keep-alive session"."""

import functools
import time

from cases.proxies import hold
from harness.balancers import start_balancer, two_gateways
from harness.proxy import Proxy
from harness.remote import fails, tries
from harness.servers import eventually
from harness.world import LONG_MS, World, case, later


@case(heavy=True, slow=True, may_dial=[True, False])
def a_commit_of_many_small_rows_keeps_its_lease_on_a_narrow_link(w: World, may_dial: bool) -> None:
    """Without a new connection, an echo waits for the 4 s of data that the buffers on its way hold."""
    if may_dial:
        w.needs("keep_alive", "detour")
    (way := w.proxy()).bytes_per_second["requests"] = 100_000
    txn = hold(w.client(way, lease_ms=5000 if may_dial else 15_000, timeout_ms=LONG_MS), w.key)
    way.refuses = not may_dial
    txn.put_all([(f"{w.key}{number}", "." * 1000) for number in range(1000 if may_dial else 2000)])
    assert txn.commit()


@case(heavy=True, slow=True, behind=["nothing", "haproxy-http", "nginx"])
def a_value_may_take_longer_than_the_lease_to_send(w: World, behind: str) -> None:
    w.needs("keep_alive", "detour")
    way = Proxy(w.cluster.gateway if behind == "nothing" else start_balancer(w, behind))
    way.bytes_per_second["requests"] = 60_000
    app = w.client(way, timeout_ms=LONG_MS)
    writer, neighbour = hold(app, w.key), hold(app, w.key + "other")
    writer.put(w.key, "." * 1_000_000)
    assert writer.commit()
    assert neighbour.commit()


@case(slow=True)
def a_detour_that_a_proxy_puts_beside_its_members_does_not_silence_them(w: World) -> None:
    w.needs("keep_alive", "detour")
    (gateways := two_gateways(w))[1].kill()
    way = Proxy(start_balancer(w, "haproxy-http", gateways, "    http-reuse always\nglobal\n    nbthread 1\n"))
    w.db.hold(w.key + "busy")
    txn = hold(w.client(way, lease_ms=12_000), w.key)
    way.stick()
    eventually(lambda: way.accepted > 1)
    w.wait(1)
    way.heal()
    with fails("lock_timeout"):
        txn.lock([w.key + "busy"], wait_ms=13_000)
    assert txn.commit()


@case(heavy=True, slow=True)
def the_deadlines_of_other_calls_end_no_lease_behind_nginx(w: World) -> None:
    """nginx closes a connection on which hundreds of new streams arrive at once."""
    w.needs("cancel")
    app = w.client(way := Proxy(start_balancer(w, "nginx")), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    txn = hold(app, w.key)
    way.cut("requests")
    hurried = functools.partial(app.get, w.key + "price", cancel_after_ms=50)
    for _ in range(30):
        for call in [later(tries, hurried, "cancelled") for _ in range(50)]:
            call.result()
    way.heal()
    assert txn.commit()


@case(heavy=True, slow=True)
def tcp_outlasts_a_lease_that_is_longer_than_the_clients(w: World) -> None:
    """While the peer's window is closed, Linux gives up after 15 probes, however soon they follow each other."""
    (way := w.proxy()).bytes_per_second["requests"] = 10_000_000
    app = w.client(way, timeout_ms=LONG_MS)
    txn = app.transaction(lease_ms=80_000)
    txn.lock([w.key])
    txn.put(w.key, "." * 1_000_000)
    way.cut()
    before, commit = way.bytes_read["requests"], later(txn.commit)
    eventually(lambda: way.bytes_read["requests"] > before)
    w.wait(1)
    with way.losing_requests():
        time.sleep(20)
    way.heal()
    assert commit.result()
