"""Balancers, and proxies with their default limits: docs/proxies.md."""

import re
import subprocess
import time
from pathlib import Path

from cases.tls import HOSTS, Secured, certs
from harness.balancers import KINDS, MANUAL, WITH_TLS, start_balancer, two_gateways
from harness.proxy import Proxy
from harness.remote import Client, Transaction, fails
from harness.servers import BINARY, MeteredGateway, address_of, eventually, reserved_address
from harness.world import LONG_MS, World, case, later


def behind(w: World, kind: str) -> Client:
    return w.client(start_balancer(w, kind), lease_ms=LONG_MS)


def hold(app: Client, key: str) -> Transaction:
    txn = app.transaction()
    txn.lock([key])
    txn.put(key, "ann")
    return txn


@case(slow=True, kind=KINDS[:3])
def holds_outlast_the_idle_limit_and_outnumber_the_streams_of_a_connection(w: World, kind: str) -> None:
    app, began, holds = behind(w, kind), time.monotonic(), list[Transaction]()
    with app.watch(prefix=w.key) as watch:
        for number in range(135):
            holds.append(hold(app, f"{w.key}{number}"))
            # No two share a stream.
            time.sleep(0.26)
        time.sleep(max(began + (62 if kind == "nginx" else 52) - time.monotonic(), 0))
        assert all(txn.commit() for txn in holds)
        assert watch.values(len(holds)) == ["ann"] * len(holds)


@case(heavy=True)
def the_writes_of_others_do_not_count_against_a_holds_size_limit(w: World) -> None:
    def write(number: int) -> None:
        txn = holds[number]
        txn.put(f"{w.key}{number}", str(number % 10) * 100_000)
        txn.leave()

    app = behind(w, "nginx-with-its-size-limit")
    holds = [holding.result() for holding in [later(hold, app, f"{w.key}{number}") for number in range(40)]]
    writers = [number for number in range(40) if number % 8]
    for writing in [later(write, number) for number in writers]:
        writing.result()
    assert all(txn.commit() for txn in holds[::8])
    assert all(w.db.get(f"{w.key}{number}") == str(number % 10) * 100_000 for number in writers)


@case(heavy=True, kind=KINDS)
def a_large_transaction_arrives_whole(w: World, kind: str) -> None:
    if kind.endswith("limit"):
        w.needs("multiplex")
    rows = [(f"{w.key}{number}", str(number) * 700_000) for number in range(5)]
    with (app := behind(w, kind)).transaction() as txn:
        txn.put_all(rows)
        assert txn.scan(prefix=w.key) == rows
    assert app.run(lambda txn: txn.scan(prefix=w.key)) == rows


@case(heavy=True)
def a_large_transaction_finds_its_gateway_among_many(w: World) -> None:
    """nginx dials for each stream, here through `way`. It misses as often as it may among a dozen gateways."""
    w.needs("multiplex")
    own, *others = *two_gateways(w), *two_gateways(w)
    way = Proxy(own.address)
    own.address, (address,) = way.address, way.targets
    app = w.client(start_balancer(w, "nginx-with-its-size-limit", [own, own]), lease_ms=LONG_MS)
    writer, neighbour = (holding.result() for holding in [later(hold, app, w.key + name) for name in "ab"])
    way.targets, way.accepted = [other.address for other in others] * 14 + [address] * 20, 0
    writer.put_all(rows := [(f"{w.key}c{number}", str(number) * 700_000) for number in range(2)])
    assert writer.commit()
    assert neighbour.commit()
    assert w.db.run(lambda txn: txn.scan(prefix=w.key)) == [(w.key + "a", "ann"), (w.key + "b", "ann"), *rows]


@case(slow=True)
def a_large_commit_ends_no_lease_at_a_gateway_that_is_stopping(w: World) -> None:
    """That takes no new stream to go on in, and HAProxy is slow to say so."""
    app = w.client(start_balancer(w, "haproxy-http", gateways := two_gateways(w)), lease_ms=3000, timeout_ms=60_000)
    writer, neighbour = (holding.result() for holding in [later(hold, app, w.key + name) for name in "ab"])
    writer.put_all(rows := [(f"{w.key}c{number}", str(number) * 700_000) for number in range(4)])
    for gateway in gateways:
        gateway.process.terminate()
    assert writer.commit()
    assert neighbour.commit()
    assert w.db.run(lambda txn: txn.scan(prefix=w.key)) == [(w.key + "a", "ann"), (w.key + "b", "ann"), *rows]


@case()
def nginx_uses_a_gateway_as_soon_as_that_is_back(w: World) -> None:
    """As in a rolling restart."""
    first, second = two_gateways(w)
    with reserved_address() as first.address:
        balancer = start_balancer(w, "nginx", [first, second])
        w.client(balancer).put(w.key, "ann")
        address_of(w.spawn(BINARY, "gateway", "--listen", first.address, "--endpoints", w.cluster.endpoints))
    second.kill()
    assert w.client(balancer).get(w.key) == "ann"


@case(slow=True)
def it_leaves_a_gateway_that_is_cut_off_although_it_has_only_the_balancers_address(w: World) -> None:
    gateway, links = w.gateway_with_links()
    app = w.client(balancer := Proxy(gateway.address), timeout_ms=60_000)
    app.put(w.key, "ann")
    balancer.targets = [w.cluster.gateway]
    for link in links:
        link.cut("requests")
    assert app.run(lambda txn: txn.get(w.key), attempts=2) == "ann"


@case(reason=["refusal", "crowd"])
def a_connection_that_works_is_kept_until_a_new_one_does(w: World, reason: str) -> None:
    """As while DNS is down."""
    cluster = Secured(w, ours := certs(w.folder / "ours", *HOSTS))
    certs(ours, "--role", "client", "--name", "seats", "--prefix", "seat")
    app = w.client(way := Proxy(cluster.gateway), tls=f"{ours}/seats", timeout_ms=60_000)
    app.put("seat", "ann")
    watches = [app.watch(prefix="seat")]
    way.refuses, dials = True, way.accepted
    if reason == "refusal":
        with fails("forbidden"):
            app.get("account")
    else:
        watches += [app.watch(prefix="seat") for _ in range(70)]
    eventually(lambda: way.accepted > dials)
    assert app.get("seat") == "ann"
    way.refuses = False
    app.put("seat", "bob")
    assert all(watch.values(1) == ["bob"] for watch in watches)


@case(kind=KINDS[:2])
def haproxy_fails_no_call_until_it_notices_that_a_gateway_has_stopped(w: World, kind: str) -> None:
    """Only the port closes here, so its checks never notice."""
    stopped, other = two_gateways(w)
    stopped.address = (way := Proxy(stopped.address)).address
    way.close()
    address = start_balancer(w, kind, [stopped, other])
    for _ in range(8):
        assert w.client(address).get(w.key) is None


@case(heavy=True, slow=True)
def a_call_that_crosses_the_end_of_nginxs_connection_is_repeated(w: World) -> None:
    """nginx ends it after 1,000 requests."""
    app = w.client(way := Proxy(start_balancer(w, "nginx")), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    for _ in range(980):
        app.available(w.key)
    way.cut("replies")
    for _ in range(30):
        later(app.available, w.key)
    w.wait(0.25)
    before = way.bytes_read["requests"]
    reading = later(app.get, w.key + 4000 * ".")
    eventually(lambda: way.bytes_read["requests"] - before > 4000)
    way.heal()
    assert reading.result() is None


@case()
def a_first_call_whose_connection_breaks_is_repeated_at_the_only_address(w: World) -> None:
    app = w.client(way := w.proxy(), lease_ms=LONG_MS, timeout_ms=LONG_MS)
    app.put(w.key, "ann")
    way.cut("requests")
    before, reading = way.bytes_read["requests"], later(app.get, w.key)
    eventually(lambda: way.bytes_read["requests"] > before)
    w.wait(0.25)
    way.reset()
    assert reading.result() == "ann"


@case(call=["get", "put"])
def calls_share_their_connections_from_nginx_to_a_gateway(w: World, call: str) -> None:
    """Each that nginx closes keeps a port for a minute."""
    gateway, _ = two_gateways(w)
    gateway.address = (way := Proxy(gateway.address)).address
    app = w.client(start_balancer(w, "nginx", [gateway, gateway]), timeout_ms=LONG_MS)
    for _ in range(100):
        app.get(w.key) if call == "get" else app.put(w.key, "ann")
    assert way.accepted < 50
    # One that is idle would be given to a call although its gateway's machine had died.
    eventually(lambda: way.ended == way.accepted, 15)


@case(heavy=True)
def watches_that_open_together_spread_over_connections(w: World) -> None:
    """HAProxy lets a connection have 100 streams. Any more would wait for the whole timeout."""
    app = w.client(way := Proxy(start_balancer(w, "haproxy-http")), timeout_ms=LONG_MS)
    app.watch(prefix=w.key)
    way.cut()
    opening = [later(app.begin_watch(prefix=w.key)) for _ in range(220)]
    w.wait(0.5)
    way.heal()
    eventually(lambda: all(watch.done() for watch in opening), 120)
    w.db.put(w.key, "ann")
    assert all(watch.result().values(1) == ["ann"] for watch in opening)


@case(kind=["haproxy-tcp", *WITH_TLS])
def the_manuals_configurations_work_with_tls(w: World, kind: str) -> None:
    cluster = Secured(w, ours := certs(w.folder / "certs", *HOSTS, "--host", "gateway.example.com"))
    [script] = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    script = script.replace("leasehold.example.com", "127.0.0.1").replace("leasehold ", f"'{Path(BINARY).resolve()}' ")
    subprocess.check_call(["sh", "-ec", script], cwd=w.folder)
    gateways = [MeteredGateway(w.spawn, cluster.node, "--threads", "1", "--tls", f"{ours}/gateway") for _ in range(2)]
    address = start_balancer(w, kind, gateways)
    app = w.client(address, tls=f"{ours}/client", lease_ms=LONG_MS)
    with app.watch(prefix="seat") as watch:
        txn = hold(app, "seat")
        # HAProxy has then checked both.
        time.sleep(3)
        assert txn.commit()
        assert watch.values(1) == ["ann"]

    stranger = certs(w.folder / "theirs") / "client"
    (stranger / "ca.pem").write_bytes((ours / "client/ca.pem").read_bytes())
    with fails("unavailable"):
        w.client(address, tls=str(stranger)).get("seat")
