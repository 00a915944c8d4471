"""Balancers, and proxies with their default limits: docs/proxies.md."""

import time

from cases.tls import HOSTS, Secured, certs
from harness.balancers import KINDS, start_balancer, two_gateways
from harness.proxy import Proxy
from harness.remote import Client, Transaction, fails
from harness.servers import BINARY, address_of, eventually, reserved_address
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
