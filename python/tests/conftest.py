"""A real cluster for the whole run, and gateways and victims for single tests."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from proxy import Proxy

import leasehold

BINARY = os.environ["LEASEHOLD_BINARY"]
Process = subprocess.Popen[str]
Spawn = Callable[..., Process]


def read_line(process: Process) -> str:
    assert process.stdout is not None
    line = process.stdout.readline()
    assert line, "the process has ended"
    return line.strip()


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@contextlib.contextmanager
def reserved_address() -> Iterator[str]:
    """Its port stays taken, for all but a gateway, until that listens."""
    with socket.socket() as place:
        place.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        place.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{place.getsockname()[1]}"


class Cluster:
    def __init__(self, up: Process, folder: Path) -> None:
        manifest = folder / "cluster.json"
        eventually(lambda: up.poll() is not None or (manifest.exists() and "gateway" in manifest.read_text()))
        described = json.loads(manifest.read_text())
        self.gateway: str = described["gateway"]["address"]
        self.endpoints = ",".join(node["address"] for node in described["nodes"])

    def locks(self, prefix: str, patience: float = 20) -> list[dict[str, object]]:
        direct = os.environ | {"LEASEHOLD_ROUTES": ""}
        command = [BINARY, "locks", prefix, "--json", "--endpoints", self.endpoints]
        deadline = time.monotonic() + patience
        # The command does not wait for a shard that is electing a leader.
        while (done := subprocess.run(command, env=direct, capture_output=True, check=False)).returncode != 0:
            assert b"did not answer" in done.stderr and time.monotonic() < deadline, done.stderr
        return list(json.loads(done.stdout)["locks"])


class Gateway:
    def __init__(self, spawn: Spawn, endpoints: str, *arguments: str) -> None:
        self.process = spawn(BINARY, "gateway", "--listen", "127.0.0.1:0", "--endpoints", endpoints, *arguments)
        self.address = read_line(self.process).removeprefix("Listening on ").removesuffix(".")


class MeteredGateway(Gateway):
    def __init__(self, spawn: Spawn, endpoints: str) -> None:
        with reserved_address() as self._metrics:
            super().__init__(spawn, endpoints, "--metrics", self._metrics)

    def page(self, path: str) -> list[str]:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self._metrics}{path}") as page:
            return list(page.read().decode().splitlines())

    def metrics(self) -> list[str]:
        return self.page("/metrics")


@pytest.fixture
def ways(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[list[Proxy]]:
    """The gateways that the test starts reach the nodes through these."""
    nodes = cluster.endpoints.split(",")
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(node)) for node in nodes]
        routes = (f"{node}={proxy.address}" for node, proxy in zip(nodes, proxies, strict=True))
        monkeypatch.setenv("LEASEHOLD_ROUTES", ",".join(routes))
        yield proxies


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    with subprocess.Popen([BINARY, "up", "--dir", str(folder), "--shards", "4", "--port", "0"], text=True) as up:
        try:
            yield Cluster(up, folder)
        finally:
            up.terminate()


@pytest.fixture
def db(cluster: Cluster) -> Iterator[leasehold.Client]:
    with leasehold.Client(cluster.gateway) as client:
        yield client


@pytest.fixture
def key() -> str:
    """A key, or a prefix, that no other test uses."""
    return f"{uuid.uuid4()}/"


@pytest.fixture
def spawn() -> Iterator[Spawn]:
    with contextlib.ExitStack() as stack:

        def start(*argv: str) -> Process:
            argv = (sys.executable, *argv) if argv[0].endswith(".py") else argv
            process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start
