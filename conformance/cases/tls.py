"""Certificates, and setups that are wrong: "Running it"."""

import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.proxy import Proxy
from harness.remote import Failure, Transaction, fails
from harness.servers import BINARY, Gateway, address_of, eventually
from harness.world import LONG_MS, World, case, later

HOSTS = ["--host", "127.0.0.1", "--host", "localhost"]


def certs(folder: Path, *arguments: str) -> Path:
    subprocess.check_call([BINARY, "certs", "--dir", folder, *arguments])
    return folder


class Secured:
    """A cluster of one node, with a gateway."""

    def __init__(self, w: World, folder: Path) -> None:
        self._w, self.folder = w, folder
        self.process = w.spawn(
            BINARY, "node", "--dir", f"{w.folder}/node", "--listen", "127.0.0.1:0", "--tls", f"{folder}/node"
        )
        self.node = address_of(self.process)
        subprocess.check_call([BINARY, "init", "--nodes", self.node, "--replicas", "1", "--tls", folder / "operator"])
        self.gateway = self.gateway_with(folder / "gateway").address

    def gateway_with(self, folder: Path) -> Gateway:
        return Gateway(self._w.spawn, self.node, "--threads", "2", "--tls", str(folder))

    def tell_node(self, revoked: Path) -> None:
        shutil.copy(revoked, self.folder / "node")
        self.process.send_signal(signal.SIGHUP)
        # From then on it serves the listed gateways on no connection, new or old.
        eventually(lambda: 'took up new TLS files certificate="node"' in self._w.log())


class Theft(Secured):
    """Its gateway goes on with a revoked certificate, and neither that nor the node has heard."""

    def __init__(self, w: World) -> None:
        self._ours = certs(w.folder / "ours", *HOSTS)
        super().__init__(w, Path(shutil.copytree(self._ours, w.folder / "stolen")))
        certs(self._ours, "--revoke", "gateway")
        self.client = str(self._ours / "client")
        shutil.copy(self._ours / "revoked.pem", self.client)

    def revoke(self, name: str, client: Path) -> None:
        shutil.copy(certs(self._ours, "--revoke", name) / "revoked.pem", client)

    def honest(self, name: str) -> Gateway:
        return self.gateway_with(certs(self._ours, "--role", "gateway", "--name", name, *HOSTS) / name)


def is_refused(w: World, address: str, words: str, tls: Path | str = "") -> None:
    with fails("unavailable", saying=words, transient=False):
        w.client(address, tls=str(tls)).get("seat")


@case()
def mistakes_are_named(w: World) -> None:
    ours, theirs = (certs(w.folder / name, "--host", "127.0.0.1") for name in ("ours", "theirs"))
    cluster = Secured(w, ours)
    w.client(cluster.gateway, tls=f"{ours}/client").put("seat", "ann")
    is_refused(w, cluster.gateway, "it asks for TLS")
    is_refused(w, w.cluster.gateway, "it does not use TLS", ours / "client")
    is_refused(w, cluster.gateway, "its certificate is not accepted", theirs / "client")
    is_refused(w, cluster.gateway.replace("127.0.0.1", "localhost"), "not accepted.*localhost", ours / "client")
    is_refused(w, cluster.node, "node's port", ours / "client")
    is_refused(w, w.cluster.endpoints.split(",")[0], "node's port")
    shutil.copy(ours / "client/ca.pem", theirs / "client")
    is_refused(w, cluster.gateway, "it refuses the certificate in .*theirs/client", theirs / "client")

    (theirs / "client/ca.pem").write_text("")
    for folder, words in (theirs / "client", r"ca\.pem"), (ours, r"(?i)ca\.pem.*no such file"):
        with fails("invalid", saying=words):
            w.client(cluster.gateway, tls=str(folder))
    for address in "localhost", "http://localhost:7500", "::1:7500", "localhost:75000":
        with fails("invalid", saying="host:7500"):
            w.client(address)


@case(slow=True)
def a_mistake_is_named_although_finding_it_takes_seconds(w: World) -> None:
    (way := Proxy(w.cluster.endpoints.split(",")[0])).greeting_seconds = 4
    with fails("unavailable", saying="node's port", transient=False):
        w.client(way, timeout_ms=60_000).get("seat")


@case()
def a_certificates_limits_hold(w: World) -> None:
    cluster = Secured(w, ours := certs(w.folder / "ours", *HOSTS))
    certs(ours, "--role", "client", "--name", "map", "--read-only", "--prefix", "seat")
    w.client(cluster.gateway, tls=f"{ours}/client").put("seat", "ann")
    db = w.client(cluster.gateway, tls=f"{ours}/map")
    assert db.get("seat") == "ann"
    db.watch(prefix="seat").close()
    with fails("forbidden", saying="does not cover"):
        db.get("account")
    with fails("forbidden", saying="read-only"):
        db.put("seat", "bob")
    with fails("forbidden"):
        db.watch().next()
    with db.snapshot() as now, db.snapshot(at=now.call("timestamp")) as then:
        assert then.scan(prefix="seat", reverse=True) == [("seat", "ann")]
        with fails("forbidden"):
            then.scan(reverse=True)
    assert db.run(lambda txn: txn.get("seat"), serializable=True) == "ann"
    monitor = w.client(cluster.gateway, tls=f"{ours}/monitor")
    # Now and then the refusal crosses the request.
    for _ in range(300):
        with fails("forbidden"):
            monitor.get("seat")


@case()
def a_gateway_whose_certificate_is_revoked_is_refused(w: World) -> None:
    theft = Theft(w)
    is_refused(w, theft.gateway, "revoked", theft.client)
    db = w.client(theft.gateway, tls=theft.client)
    for call in db.watch, lambda: db.outcome("token"):
        with fails("unavailable", saying="revoked"):
            call()

    honest = theft.honest("new").address
    watch = w.client(theft.gateway, honest, tls=theft.client).watch()
    w.client(theft.gateway, honest, tls=theft.client).put("seat", "ann")
    assert watch.next()["writes"] == [("seat", "ann")]
    assert w.client(honest.replace("127.0.0.1", "localhost"), tls=theft.client).get("seat") == "ann"

    listed = (path := Path(theft.client, "revoked.pem")).read_text()
    for damaged in "", listed[:-40], listed + listed[:-40], path.with_name("ca.pem").read_text():
        path.write_text(damaged)
        with fails("invalid", saying=r"revoked\.pem"):
            w.client(honest, tls=theft.client)


@case(has_list=[False, True])
def a_running_client_leaves_a_gateway_that_is_revoked_and_no_other(w: World, has_list: bool) -> None:
    theft = Theft(w)
    folder = Path(shutil.copytree(theft.client if has_list else theft.folder / "client", w.folder / "app"))
    doomed, honest = theft.honest("doomed"), theft.honest("new")
    ways = [Proxy(doomed.address) for _ in range(3)]
    idle, busy = (w.client(way, tls=str(folder)) for way in ways[:2])
    watching = later(w.client(ways[2], honest, tls=str(folder), timeout_ms=LONG_MS).watch().next)
    lost, kept = (db.transaction(lease_ms=LONG_MS) for db in (busy, w.client(honest, tls=str(folder))))
    assert [idle.get("seat"), *lost.lock(["lost"]), *kept.lock(["seat"])] == [None] * 3

    older = Path(theft.client, "revoked.pem").read_text()
    theft.revoke("doomed", folder)
    eventually(lambda: all(way.ended == way.accepted for way in ways[:2]))
    # With its timeout, the watch gets a commit only if it has moved because of the list.
    ways[2].cut()
    with fails("unavailable"):
        lost.get("seat")
    kept.put("seat", "ann")
    kept.leave()
    assert watching.result()["writes"] == [("seat", "ann")]
    path = folder / "revoked.pem"
    for text in path.read_text(), older, "damaged", None:
        path.write_text(text) if text else path.unlink()
        with fails("unavailable", saying="revoked"):
            idle.get("seat")


@case()
def in_a_change_of_authority_only_one_need_have_a_list(w: World) -> None:
    ours, theirs = (certs(w.folder / name, *HOSTS) for name in ("ours", "theirs"))
    cluster = Secured(w, Path(shutil.copytree(ours, w.folder / "used")))
    client, lists = (
        cluster.folder / "client",
        [certs(one, "--revoke", "gateway") / "revoked.pem" for one in (theirs, ours)],
    )
    (client / "ca.pem").write_text("".join((one / "client/ca.pem").read_text() for one in (ours, theirs)))
    shutil.copy(lists[0], client)
    assert w.client(cluster.gateway, tls=str(client)).get("seat") is None
    (client / "revoked.pem").write_text("".join(one.read_text() for one in lists))
    is_refused(w, cluster.gateway, "revoked", client)


@case(slow=True, order=[1, -1])
def a_revoked_gateway_does_not_make_an_outage_of_the_others_look_lasting(w: World, order: int) -> None:
    theft = Theft(w)
    way = Proxy(theft.honest("new").address)
    token = w.client(way, tls=theft.client).run(Transaction.token)
    db, way.refuses = w.client(*[way, Proxy(theft.gateway)][::order], tls=theft.client), True
    for call in lambda: db.get("seat"), db.watch:
        with fails("unavailable", transient=True):
            call()
    dials, outcome = way.accepted, later(db.outcome, token)
    eventually(lambda: outcome.done() or way.accepted > dials + 1)
    way.refuses = False
    assert outcome.result() == "committed"


@case()
def it_leaves_a_gateway_that_the_nodes_refuse(w: World) -> None:
    def is_forbidden(call: Callable[[], object]) -> bool:
        error = later(call).exception()
        return isinstance(error, Failure) and error.kind == "forbidden"

    theft = Theft(w)
    both, tls = [theft.gateway, theft.honest("new").address], f"{theft.folder}/client"
    token = w.client(*both, tls=tls, timeout_ms=60_000).run(Transaction.token)
    theft.tell_node(Path(theft.client, "revoked.pem"))
    only, reader, watcher = w.client(theft.gateway, tls=tls), w.client(*both, tls=tls), w.client(*both, tls=tls)
    assert is_forbidden(lambda: only.get("seat"))
    assert is_forbidden(lambda: reader.get("seat")) and reader.get("seat") is None
    assert is_forbidden(only.watch)
    watch = watcher.watch()
    watcher.put("seat", "ann")
    assert watch.values(1) == ["ann"]
    assert w.client(*both, tls=tls).outcome(token) == "committed"


@case(has_list=[False, True])
def a_list_shuts_out_neither_a_renewed_certificate_nor_several_behind_one_address(w: World, has_list: bool) -> None:
    theft = Theft(w)
    if not has_list:
        Path(theft.client, "revoked.pem").unlink()
    first, second = theft.honest("first"), theft.honest("second")
    db = w.client(balancer := Proxy(first.address), tls=theft.client)
    with db.transaction() as txn:
        txn.lock(["seat"])
        balancer.targets, dials = [second.address], balancer.accepted
        first.process.terminate()
        eventually(lambda: db.run(lambda other: other.get("seat")) is None and balancer.accepted > dials)
        txn.put("seat", "ann")
    first.process.wait()
    assert db.get("seat") == "ann"

    balancer.targets = [second.address, theft.honest("third").address]
    for _ in range(6):
        assert w.client(balancer, tls=theft.client).run(lambda txn: txn.get("seat")) == "ann"
