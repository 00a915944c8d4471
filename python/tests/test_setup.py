"""A client that is set up wrongly says what is wrong, and its environment has no say."""

import concurrent.futures
import contextlib
import datetime
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, Gateway, Spawn, eventually, read_line
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from proxy import Proxy

import leasehold
from leasehold._endpoint import Endpoint


def refusal(address: str, tls: Path | None = None) -> str:
    with leasehold.Client(address, tls=tls) as db, pytest.raises(leasehold.Unavailable) as refused:
        db.get("seat")
    assert not refused.value.transient, refused.value
    return str(refused.value)


def expired_copy(certs: Path, name: str) -> Path:
    folder = Path(shutil.copytree(certs / name, certs / f"expired-{name}"))
    old = x509.load_pem_x509_certificate((folder / "cert.pem").read_bytes())
    key = serialization.load_pem_private_key((certs / "authority/key.pem").read_bytes(), None)
    assert isinstance(key, EllipticCurvePrivateKey)
    dates = datetime.datetime(2020, 1, 1), datetime.datetime(2021, 1, 1)
    new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), 1, *dates, list(old.extensions))
    (folder / "cert.pem").write_bytes(new.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    return folder


def test_tls_mistakes_are_named(cluster: Cluster, spawn: Spawn, tmp_path: Path) -> None:
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    for folder in ours, theirs:
        subprocess.check_call([BINARY, "certs", "--dir", folder, "--host", "127.0.0.1"])
    process = spawn(BINARY, "node", "--dir", f"{tmp_path}/node", "--listen", "127.0.0.1:0", "--tls", f"{ours}/node")
    node = read_line(process).removeprefix("Listening on ").removesuffix(".")
    subprocess.check_call([BINARY, "init", "--nodes", node, "--replicas", "1", "--tls", ours / "operator"])
    gateway = Gateway(spawn, node, "--tls", f"{ours}/gateway").address

    assert "it asks for TLS" in refusal(gateway)
    assert "it does not use TLS" in refusal(cluster.gateway, ours / "client")
    assert "expired-client: certificate expired" in refusal(gateway, expired_copy(ours, "client"))
    assert "its certificate is not accepted" in refusal(gateway, theirs / "client")
    assert "not valid for 'localhost'" in refusal(gateway.replace("127.0.0.1", "localhost"), ours / "client")
    assert "node's port" in refusal(node, ours / "client")

    subprocess.check_call([BINARY, "certs", "--dir", ours, "--role", "client", "--name", "map", "--read-only"])
    with leasehold.Client(gateway, tls=ours / "map") as db, pytest.raises(leasehold.Forbidden, match="read-only"):
        db.put("seat", "ann")

    (theirs / "client/ca.pem").write_text("")
    with pytest.raises(leasehold.Invalid, match=r"ca\.pem"):
        leasehold.Client(gateway, tls=theirs / "client")
    with pytest.raises(leasehold.Invalid, match="No such file"):
        leasehold.Client(gateway, tls=ours)


class Theft:
    """A cluster, and a gateway that goes on with a revoked certificate and has not heard of that."""

    def __init__(self, spawn: Spawn, folder: Path) -> None:
        self._spawn, self._certs, stolen = spawn, folder / "ours", folder / "stolen"
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--host", "127.0.0.1", "--host", "localhost"])
        shutil.copytree(self._certs, stolen)
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--revoke", "gateway"])
        self.client = self._certs / "client"
        shutil.copy(self._certs / "revoked.pem", self.client)
        node = spawn(BINARY, "node", "--dir", f"{folder}/node", "--listen", "127.0.0.1:0", "--tls", f"{stolen}/node")
        self._node = read_line(node).removeprefix("Listening on ").removesuffix(".")
        self.stolen, self._node_process = stolen, node
        subprocess.check_call([BINARY, "init", "--nodes", self._node, "--replicas", "1", "--tls", stolen / "operator"])
        self.revoked = Gateway(spawn, self._node, "--tls", f"{stolen}/gateway").address

    def tell_node(self) -> None:
        shutil.copy(self._certs / "revoked.pem", self.stolen / "node")
        self._node_process.send_signal(signal.SIGHUP)

    def honest(self, name: str) -> Gateway:
        hosts = ["--host", "127.0.0.1", "--host", "localhost"]
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--role", "gateway", "--name", name, *hosts])
        return Gateway(self._spawn, self._node, "--tls", f"{self._certs}/{name}")


@pytest.fixture
def theft(spawn: Spawn, tmp_path: Path) -> Theft:
    return Theft(spawn, tmp_path)


def test_a_gateway_whose_certificate_is_revoked_is_refused(theft: Theft, monkeypatch: pytest.MonkeyPatch) -> None:
    assert "revoked" in refusal(theft.revoked, theft.client)
    with leasehold.Client(theft.revoked, tls=theft.client) as db:
        for call in db.watch, lambda: db.outcome("token"):
            with pytest.raises(leasehold.Unavailable, match="revoked"):
                call()

    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    both = [theft.revoked, theft.honest("new").address.replace("127.0.0.1", "localhost")]
    with leasehold.Client(both, tls=theft.client) as db, leasehold.Client(both, tls=theft.client) as other:
        commits = other.watch()
        db.put("seat", "ann")
        assert next(commits).writes == [(b"seat", b"ann")]

    listed = (theft.client / "revoked.pem").read_text()
    for damaged in "", listed[:-40], listed + listed[:-40], (theft.client / "ca.pem").read_text():
        (theft.client / "revoked.pem").write_text(damaged)
        with pytest.raises(leasehold.Invalid, match=r"revoked\.pem"):
            leasehold.Client(both, tls=theft.client)


@pytest.mark.parametrize("order", [1, -1])
def test_a_revoked_gateway_does_not_make_an_outage_of_the_others_look_lasting(
    theft: Theft, order: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    honest = theft.honest("new").address
    with leasehold.Client(honest, tls=theft.client) as db, db.transaction() as txn:
        token = txn.token()
    with Proxy(honest) as way, leasehold.Client([way.address, theft.revoked][::order], tls=theft.client) as db:
        way.refuses = True
        for call in lambda: db.get("seat"), db.watch:
            with pytest.raises(leasehold.Unavailable) as outage:
                call()
            assert outage.value.transient, outage.value
        with concurrent.futures.ThreadPoolExecutor() as pool:
            dials, outcome = way.accepted, pool.submit(db.outcome, token)
            eventually(lambda: outcome.done() or way.accepted > dials + 1)
            way.refuses = False
            assert outcome.result() is leasehold.Outcome.COMMITTED


def test_it_leaves_a_gateway_that_the_nodes_refuse(theft: Theft, monkeypatch: pytest.MonkeyPatch) -> None:
    def is_refused(call: Callable[[], object]) -> bool:
        try:
            call()
        except leasehold.Error as error:
            return isinstance(error, leasehold.Forbidden)
        return False

    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    both, tls = [theft.revoked, theft.honest("new").address], theft.stolen / "client"
    with leasehold.Client(both, tls=tls, timeout=60) as db, db.transaction() as txn:
        token = txn.token()
    theft.tell_node()
    with leasehold.Client(theft.revoked, tls=tls) as db:
        eventually(lambda: is_refused(lambda: db.get("seat")))
    with leasehold.Client(both, tls=tls) as db:
        assert [is_refused(lambda: db.get("seat")) for _ in range(2)] == [True, False]
    with leasehold.Client(both, tls=tls) as db:
        assert [is_refused(db.watch) for _ in range(2)] == [True, False]
    with leasehold.Client(both, tls=tls) as db:
        assert db.outcome(token) is leasehold.Outcome.COMMITTED


def test_a_revoked_gateway_is_refused_though_an_honest_one_was_checked(
    theft: Theft, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def swap_after_check(endpoint: Endpoint, dials: int) -> leasehold.Unavailable | None:
        balancer.targets = [honest]
        result = await check(endpoint, dials)
        balancer.targets = [theft.revoked]
        return result

    honest, check = theft.honest("new").address, Endpoint.check_certificates
    monkeypatch.setattr(Endpoint, "check_certificates", swap_after_check)
    with (
        Proxy(honest) as balancer,
        leasehold.Client(balancer.address, tls=theft.client) as db,
        pytest.raises(leasehold.Unavailable),
    ):
        db.get("seat")


def test_a_list_shuts_out_neither_a_renewed_certificate_nor_several_behind_one_address(theft: Theft) -> None:
    first, second = theft.honest("first"), theft.honest("second")
    with Proxy(first.address) as balancer:
        with leasehold.Client(balancer.address, tls=theft.client) as db:
            with db.transaction() as txn:
                txn.lock(["seat"])
                balancer.targets = [second.address]
                first.process.terminate()
                eventually(lambda: (db.run(lambda other: other.get("seat")), balancer.accepted > 2)[1])
                txn.put("seat", "ann")
            first.process.wait()
            assert db.get("seat") == b"ann"

        balancer.targets = [second.address, theft.honest("third").address]
        for _ in range(6):
            with leasehold.Client(balancer.address, tls=theft.client) as db:
                assert db.run(lambda txn: txn.get("seat")) == b"ann"


def test_a_nodes_port_is_named(cluster: Cluster) -> None:
    assert "node's port" in refusal(cluster.endpoints.split(",")[0])


@pytest.mark.parametrize("address", ["localhost", "http://localhost:7500", "::1:7500", "localhost:75000"])
def test_a_malformed_address_is_refused_at_once(address: str) -> None:
    with pytest.raises(leasehold.Invalid, match="host:7500"):
        leasehold.Client(address)


@pytest.fixture
def closed_port() -> Iterator[str]:
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{bound.getsockname()[1]}"


def test_a_web_proxy_is_not_used(cluster: Cluster, closed_port: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("grpc_proxy", f"http://{closed_port}")
    monkeypatch.setenv("no_grpc_proxy", "")
    with leasehold.Client(f" {cluster.gateway}, ") as db:
        assert db.get("nothing") is None


def test_clients_spread_over_their_gateways(cluster: Cluster) -> None:
    with Proxy(cluster.gateway) as first, Proxy(cluster.gateway) as second, contextlib.ExitStack() as clients:
        for _ in range(40):
            clients.enter_context(leasehold.Client([first.address, second.address])).get("nothing")
        assert first.accepted and second.accepted
