"""A real cluster for the whole run, and gateways for single tests."""

import contextlib
import subprocess
import uuid
from collections.abc import Iterator

import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, Process, Spawn, start_cluster

import leasehold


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
    with start_cluster(tmp_path_factory.mktemp("cluster"), "--shards", "4") as cluster:
        yield cluster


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
            process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start
