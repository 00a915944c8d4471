"""A client that is set up wrongly says what is wrong, and its environment has no say."""

import asyncio
import contextlib
import datetime
import gc
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

import grpc
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from harness.proxy import Proxy
from harness.servers import BINARY, Cluster, Gateway, Spawn, eventually, read_line

import leasehold
from leasehold import _peers
from leasehold._endpoint import Endpoint
from leasehold._tls import Tls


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
        self.stolen = stolen
        subprocess.check_call([BINARY, "init", "--nodes", self._node, "--replicas", "1", "--tls", stolen / "operator"])
        self.revoked = Gateway(spawn, self._node, "--tls", f"{stolen}/gateway").address

    def folder(self, has_list: bool) -> Path:
        return self.client if has_list else self.stolen / "client"

    def revoke(self, name: str, client: Path) -> None:
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--revoke", name])
        shutil.copy(self._certs / "revoked.pem", client)

    def honest(self, name: str, host: str = "localhost", *flags: str) -> Gateway:
        hosts = ["--host", "127.0.0.1", "--host", host]
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--role", "gateway", "--name", name, *hosts])
        return Gateway(self._spawn, self._node, "--tls", f"{self._certs}/{name}", *flags)


@pytest.fixture
def theft(spawn: Spawn, tmp_path: Path) -> Theft:
    return Theft(spawn, tmp_path)


def test_an_expired_certificate_is_named(theft: Theft) -> None:
    assert "expired-client: certificate expired" in refusal(theft.revoked, expired_copy(theft.stolen, "client"))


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


@pytest.mark.parametrize("has_list", [False, True])
def test_a_first_call_under_tls_gets_round_a_stuck_connection(theft: Theft, has_list: bool) -> None:
    with Proxy(theft.honest("new").address) as way, leasehold.Client(way.address, tls=theft.folder(has_list)) as db:
        way.cut()
        answer = ThreadPoolExecutor().submit(db.get, "seat")
        eventually(lambda: way.bytes_read["requests"])
        way.stick()
        assert answer.result() is None


@pytest.mark.parametrize("has_list", [False, True])
def test_a_detour_under_tls_succeeds_on_a_far_link(
    theft: Theft, has_list: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def from_afar(endpoint: Endpoint, dials: int) -> leasehold.Unavailable | None:
        await asyncio.sleep(2)
        return await check(endpoint, dials)

    check = Endpoint.check_certificates
    with Proxy(theft.honest("new").address) as way, leasehold.Client(way.address, tls=theft.folder(has_list)) as db:
        db.put("seat", "ann")
        monkeypatch.setattr(Endpoint, "check_certificates", from_afar)
        way.stick()
        assert db.get("seat") == b"ann"


def test_a_first_call_survives_a_cut_of_over_20_s(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as way, leasehold.Client(way.address, timeout=60) as db:
        way.cut()
        answer = ThreadPoolExecutor().submit(db.get, key)
        wait([answer], timeout=45)
        way.heal()
        assert answer.result() is None


@pytest.mark.parametrize("host", ["gw.shop.test.", "a_b.shop.test"])
def test_the_check_of_certificates_takes_the_names_that_grpc_takes(
    theft: Theft, host: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def resolve(_: str) -> set[str]:
        return {"127.0.0.1"}

    monkeypatch.setattr("leasehold._endpoint._resolve", resolve)
    address = theft.honest("new", "*.shop.test").address.replace("127.0.0.1", host)
    if error := asyncio.run(Endpoint(address, Tls(theft.client)).check_certificates(1)):
        raise error


def test_a_near_gateway_with_an_expired_certificate_hides_no_far_sound_one(
    theft: Theft, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def resolve(_: str) -> set[str]:
        return {"near", "far"}

    async def greet(endpoint: Endpoint, host: str, context: ssl.SSLContext | None, passed: set[bytes]) -> str | None:
        await asyncio.sleep(0.3 if host == "far" else 0)
        endpoint = endpoint if host == "far" else Endpoint(expired, endpoint.tls)
        return await real_greet(endpoint, "127.0.0.1", context, passed)

    real_greet = Endpoint._greet
    monkeypatch.setattr("leasehold._endpoint._resolve", resolve)
    monkeypatch.setattr(Endpoint, "_greet", greet)
    with (
        showing(expired_copy(theft.stolen, "gateway")) as expired,
        leasehold.Client(theft.honest("new").address, tls=theft.client) as db,
    ):
        assert db.get("seat") is None


def test_an_extension_gets_round_a_stuck_connection(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as way, leasehold.Client(way.address) as db:
        with db.transaction() as txn:
            txn.lock([key])
            handle = txn.detach(600)
        way.stick()
        assert db.extend(handle, 600) > 0


def test_without_a_list_only_grpc_judges_the_name(theft: Theft, monkeypatch: pytest.MonkeyPatch) -> None:
    async def mismatch(*_: object) -> str:
        return "its certificate is not accepted: Hostname mismatch"

    monkeypatch.setattr(Endpoint, "_greet", mismatch)
    with leasehold.Client(theft.honest("new").address, tls=theft.folder(has_list=False)) as db:
        assert db.get("seat") is None


@pytest.mark.parametrize("has_list", [False, True])
def test_revoking_a_replaced_certificate_ends_no_transaction(theft: Theft, has_list: bool) -> None:
    folder, old, new = theft.folder(has_list), theft.honest("old"), theft.honest("new")
    with Proxy(old.address) as way, leasehold.Client(way.address, tls=folder, lease=60) as db:
        db.get("seat")
        way.targets = [new.address]
        old.kill()
        eventually(lambda: way.ended == way.accepted)
        db.put("seat", "free")
        with db.transaction() as txn:
            txn.lock(["seat"])
            theft.revoke("old", folder)
            time.sleep(3)
            txn.put("seat", "ann")
        assert db.get("seat") == b"ann"


@pytest.mark.parametrize("is_open", [False, True])
def test_a_first_list_ends_a_connection_to_a_revoked_gateway_behind_a_balancer(theft: Theft, is_open: bool) -> None:
    folder = theft.folder(has_list=False)
    with (
        Proxy(theft.revoked) as way,
        Proxy(way.address) as balancer,
        leasehold.Client(balancer.address, tls=folder, lease=60) as db,
        db.watch() as watch,
    ):
        (txn := db.transaction()).lock(["other"])
        if not is_open:
            txn.rollback()
        commit = ThreadPoolExecutor().submit(lambda: next(watch))
        balancer.targets = [theft.honest("new").address]
        shutil.copy(theft.client / "revoked.pem", folder)
        eventually(lambda: gc.collect() >= 0 and way.ended == way.accepted)
        db.put("seat", "ann")
        assert commit.result().writes == [(b"seat", b"ann")]


def test_a_busy_process_does_not_look_for_long_at_a_call_that_it_doubts(monkeypatch: pytest.MonkeyPatch) -> None:
    looks = list[object]()

    def is_trusted(channel: object, _: object) -> bool:
        time.sleep(0.2)
        looks.append(channel)
        return False

    monkeypatch.setattr(_peers, "_channels_to", lambda _: [{"ref": 1}])
    monkeypatch.setattr(_peers, "_is_trusted", is_trusted)
    assert not asyncio.run(_peers.are_trusted("gateway", mock.Mock())) and len(looks) == 5


def test_a_first_list_ends_a_transaction_at_a_revoked_gateway_that_is_stopping(theft: Theft) -> None:
    folder, old = theft.folder(has_list=False), theft.honest("old", "localhost", "--grace", "600s")
    with (
        Proxy(old.address) as way,
        Proxy(way.address) as balancer,
        leasehold.Client(balancer.address, tls=folder, lease=60) as db,
    ):
        (txn := db.transaction()).lock(["seat"])
        balancer.targets = [theft.honest("new").address]
        old.process.terminate()
        while balancer.accepted == 1:
            db.put("other", "ann")
        assert txn.get("seat") is None
        theft.revoke("old", folder)
        eventually(lambda: gc.collect() >= 0 and way.ended == way.accepted)
        with pytest.raises(leasehold.Unavailable):
            txn.get("seat")


def test_a_first_list_ends_a_transaction_whose_certificate_grpc_does_not_show(
    theft: Theft, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr("grpc._cython.cygrpc.channelz_get_socket")
    folder = theft.folder(has_list=False)
    with Proxy(theft.honest("new").address) as way, leasehold.Client(way.address, tls=folder, lease=60) as db:
        (txn := db.transaction()).lock(["seat"])
        shutil.copy(theft.client / "revoked.pem", folder)
        eventually(lambda: gc.collect() >= 0 and way.ended == way.accepted)
        with pytest.raises(leasehold.Unavailable):
            txn.get("seat")
        assert db.get("seat") is None


@contextlib.contextmanager
def showing(folder: Path) -> Iterator[str]:
    """A gRPC server that has only a certificate. No gateway would start with one that has expired."""
    server = grpc.server(ThreadPoolExecutor())
    identity = (folder / "key.pem").read_bytes(), (folder / "cert.pem").read_bytes()
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([identity]))
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(None).wait()


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_first_list_spares_a_transaction_whose_gateways_certificate_has_expired(
    theft: Theft, has_expired: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def judge(target: str, tls: Tls) -> bool:
        judged.append(await are_trusted(target, tls))
        return judged[-1]

    folder, are_trusted, judged = theft.folder(has_list=False), _peers.are_trusted, list[bool]()
    monkeypatch.setattr(_peers, "are_trusted", judge)
    with (
        showing(expired_copy(theft.stolen, "gateway")) as expired,
        Proxy(theft.honest("new").address) as way,
        leasehold.Client(way.address, tls=folder, lease=60) as db,
        db.transaction() as txn,
    ):
        txn.lock(["seat"])
        if has_expired:
            way.targets = [expired]
        shutil.copy(theft.client / "revoked.pem", folder)
        eventually(lambda: judged)
        assert txn.get("other") is None


def test_a_first_list_spares_a_transaction_although_no_new_connection_works(theft: Theft) -> None:
    """As when the client's own certificate has expired."""
    folder = theft.folder(has_list=False)
    with Proxy(theft.honest("new").address) as way, leasehold.Client(way.address, tls=folder, lease=60) as db:
        with db.watch(), db.transaction() as txn:
            txn.lock(["seat"])
            way.refuses = True
            shutil.copy(theft.client / "revoked.pem", folder)
            time.sleep(3)
            txn.put("seat", "ann")
        with leasehold.Client(way.targets, tls=folder) as other:
            assert other.get("seat") == b"ann"


@pytest.mark.parametrize("has_list", [False, True])
def test_a_gateway_whose_certificate_has_expired_is_refused(theft: Theft, has_list: bool) -> None:
    with showing(expired_copy(theft.stolen, "gateway")) as expired:
        assert "certificate has expired" in refusal(expired, theft.folder(has_list))


@pytest.mark.parametrize("has_list", [False, True])
def test_a_gateway_with_another_name_is_refused(theft: Theft, has_list: bool) -> None:
    address = theft.honest("new", "other.test").address.replace("127.0.0.1", "localhost")
    assert "Hostname mismatch" in refusal(address, theft.folder(has_list))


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


def test_a_first_list_loads_no_library_on_the_loop_that_keeps_leases(theft: Theft) -> None:
    script = """if True:
        import shutil, sys
        from leasehold._tls import Tls
        tls, loaded = Tls(sys.argv[1]), set(sys.modules)
        shutil.copy(sys.argv[2], sys.argv[1])
        tls.refresh()
        assert not tls.accepts(None) and "cryptography.x509" in loaded
    """
    subprocess.run(
        [sys.executable, "-c", script, theft.folder(has_list=False), theft.client / "revoked.pem"], check=True
    )


def test_a_connection_that_fails_as_its_handshake_ends_is_unavailable(theft: Theft) -> None:
    def serve() -> None:
        """A record that cannot be read follows its half of the handshake."""
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as peer:
                    tls = context.wrap_bio(incoming := ssl.MemoryBIO(), outgoing := ssl.MemoryBIO(), server_side=True)
                    while not outgoing.pending and incoming.write(peer.recv(65536)):
                        with contextlib.suppress(ssl.SSLWantReadError):
                            tls.do_handshake()
                    peer.sendall(outgoing.read() + b"\x17\x03\x03\x00\x20" + bytes(32))
                    peer.recv(65536)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(theft.stolen / "gateway/cert.pem", theft.stolen / "gateway/key.pem")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with leasehold.Client(address, tls=theft.client) as db, pytest.raises(leasehold.Unavailable):
            db.get("seat")
