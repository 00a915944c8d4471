"""A client that is set up wrongly says what is wrong, and its environment has no say."""

import datetime
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from harness.proxy import Proxy
from harness.servers import BINARY, Cluster, Gateway, Spawn, read_line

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

    def honest(self, name: str) -> Gateway:
        hosts = ["--host", "127.0.0.1", "--host", "localhost"]
        subprocess.check_call([BINARY, "certs", "--dir", self._certs, "--role", "gateway", "--name", name, *hosts])
        return Gateway(self._spawn, self._node, "--tls", f"{self._certs}/{name}")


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
