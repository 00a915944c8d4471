"""Behind the proxies of docs/proxies.md."""

import concurrent.futures

from harness.balancers import start_balancer, two_gateways
from harness.proxy import Proxy
from harness.remote import tries
from harness.servers import eventually
from harness.world import LONG_MS, World, later
from known_issues import open_bug, should


@open_bug("python", heavy=True, slow=True)
def a_large_read_behind_nginx_keeps_its_lease_on_a_narrow_link(w: World) -> None:
    w.db.run(lambda txn: txn.put_all([(f"{w.key}{number}", "." * 20_000) for number in range(150)]))
    (way := Proxy(start_balancer(w, "nginx"))).bytes_per_second["replies"] = 250_000
    txn = w.client(way, lease_ms=2000, timeout_ms=LONG_MS).transaction()

    def buy() -> int:
        txn.lock([w.key])
        txn.put(w.key, "ann")
        txn.batch_get([f"{w.key}{number}" for number in range(150)])
        return txn.commit()

    should(tries(buy, "expired"), "its pings wait behind its rows")


@open_bug("go", "java")
def calls_share_their_connections_from_nginx_to_a_gateway(w: World) -> None:
    gateway, _ = two_gateways(w)
    gateway.address = (way := Proxy(gateway.address)).address
    app = w.client(start_balancer(w, "nginx", [gateway, gateway]), timeout_ms=LONG_MS)
    for _ in range(40):
        app.get(w.key)
    should(way.accepted < 20, "each call uses up a port")


@open_bug("python")
def haproxy_fails_no_call_until_it_notices_that_a_gateway_has_stopped(w: World) -> None:
    """Only the port closes here, so its checks never notice."""
    stopped, other = two_gateways(w)
    stopped.address = (way := Proxy(stopped.address)).address
    way.close()
    address = start_balancer(w, "haproxy-http", [stopped, other])
    for _ in range(8):
        should(tries(lambda: [w.client(address).get(w.key)], "unavailable"), "HAProxy does not try the other")


@open_bug("typescript")
def a_call_that_crosses_the_end_of_nginxs_connection_is_repeated(w: World) -> None:
    """nginx ends it after 1,000 requests."""

    def is_answered() -> object:
        app = w.client(way := Proxy(nginx), timeout_ms=LONG_MS)
        for _ in range(980):
            app.available(w.key)
        way.cut("replies")
        for _ in range(30):
            later(app.available, w.key)
        w.wait(0.25)
        before = way.bytes_read["requests"]
        reading = later(tries, lambda: [app.get(w.key + 4000 * ".")], "unavailable")
        eventually(lambda: way.bytes_read["requests"] - before > 4000)
        way.heal()
        return reading.result()

    nginx = start_balancer(w, "nginx")
    # After a stall of seconds the client would use another connection.
    should(all(is_answered() for _ in range(5)), "the call fails")


@open_bug("typescript", heavy=True)
def watches_that_open_together_spread_over_connections(w: World) -> None:
    """HAProxy lets a connection have 100 streams."""
    app = w.client(way := Proxy(start_balancer(w, "haproxy-http")), timeout_ms=LONG_MS)
    app.watch(prefix=w.key)
    way.cut()
    opening = [later(app.begin_watch(prefix=w.key)) for _ in range(150)]
    w.wait(0.5)
    way.heal()
    eventually(lambda: sum(watch.done() for watch in opening) > 90, 120)
    should(not concurrent.futures.wait(opening, timeout=5).not_done, "the others wait for a stream")
