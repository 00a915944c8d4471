"""What a case is, and what it has to work with. It runs in a process of its own, whose children end with it."""

import concurrent.futures
import dataclasses
import functools
import itertools
import os
import subprocess
import threading
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from harness.proxy import Proxy, in_order
from harness.remote import Client, Driver
from harness.servers import BINARY, Cluster, Gateway, Process

T = TypeVar("T")
LONG_MS = 600_000
"""A lease or a wait that does not run out during a case."""


class Unsupported(Exception):
    """The driver lacks a feature that the case needs."""


class StillOpen(Exception):
    """A known issue has shown. No other failure of its case is expected."""


class World:
    def __init__(self, cluster: Cluster, command: list[str], folder: Path) -> None:
        self.cluster, self._command, self.folder = cluster, command, folder
        self.key = f"{uuid.uuid4()}/"
        """A key, or a prefix, that no other case uses."""
        self.driver = self.another_driver()
        self.db = self.client()
        """A client that no fault touches."""

    def needs(self, *any_of: str) -> None:
        if not any(feature in self.driver.features for feature in any_of):
            raise Unsupported

    def wait(self, seconds: float) -> None:
        """In slices, each with a turn of the driver, as a client counts silence. A busy machine delays both alike."""
        for _ in range(round(4 * seconds)):
            self.driver.call(None, "sleep", for_ms=250)

    def spawn(self, *argv: str, **environment: str) -> Process:
        pipe = subprocess.PIPE
        return subprocess.Popen(argv, stdin=pipe, stdout=pipe, encoding="utf-8", env=os.environ | environment)

    def another_driver(self) -> Driver:
        return Driver(self.spawn(*self._command))

    def client(self, *ways: Proxy | Gateway | str, **options: object) -> Client:
        """It uses them in this order, or else the cluster's gateway."""
        addresses = [way if isinstance(way, str) else way.address for way in ways or [self.cluster.gateway]]
        if len(ways) > 1:
            pairs = zip(ways, addresses, strict=True)
            addresses = in_order(*(way if isinstance(way, Proxy) else Proxy(address) for way, address in pairs))
        return self.driver.connect(addresses, **options)

    def proxy(self) -> Proxy:
        return Proxy(self.cluster.gateway)

    def gateway(self, *arguments: str) -> Gateway:
        return Gateway(self.spawn, self.cluster.endpoints, "--threads", "2", *arguments)

    def gateway_with_links(self) -> tuple[Gateway, list[Proxy]]:
        """It reaches the nodes through these."""
        links = {node: Proxy(node) for node in self.cluster.endpoints.split(",")}
        routes = ",".join(f"{node}={link.address}" for node, link in links.items())
        spawn = functools.partial(self.spawn, LEASEHOLD_ROUTES=routes)
        return Gateway(spawn, self.cluster.endpoints, "--threads", "1"), list(links.values())

    def use_own_cluster(self, *arguments: str) -> None:
        folder = self.folder / f"up-{uuid.uuid4()}"
        up = self.spawn(BINARY, "up", "--dir", str(folder), "--nodes", "1", "--port", "0", *arguments)
        self.cluster = Cluster(up, folder)
        self.db, self._up = self.client(), up

    def log(self) -> str:
        """What the case's processes have printed."""
        return (self.folder / "log").read_text(errors="replace")

    def operator(self, *words: str) -> None:
        subprocess.check_call([BINARY, *words, "--endpoints", self.cluster.endpoints])


def later(call: Callable[..., T], *arguments: object, **options: object) -> concurrent.futures.Future[T]:
    """Makes the call on another thread."""

    def make() -> None:
        try:
            future.set_result(call(*arguments, **options))
        except Exception as error:
            future.set_exception(error)

    future = concurrent.futures.Future[T]()
    threading.Thread(target=make, daemon=True).start()
    return future


@dataclasses.dataclass
class Case:
    name: str
    check: Callable[[World], None]
    heavy: bool
    slow: bool
    open_in: Sequence[str] = ()
    """The clients with which it is expected to fail. It runs with no other."""


CASES: list[Case] = []


def case(*, heavy: bool = False, slow: bool = False, **choices: Sequence[Any]) -> Callable[[Callable[..., None]], None]:
    """Adds one for each combination of the choices.

    A `heavy` one moves so much data that it must not share a cluster with short leases. A `slow` one starts early.
    """

    def add(check: Callable[..., None]) -> None:
        for values in itertools.product(*choices.values()):
            chosen = dict(zip(choices, values, strict=True))
            words = [f"{check.__module__.split('.')[-1]}.{check.__name__}", *(f"{k}={v}" for k, v in chosen.items())]
            CASES.append(Case(" ".join(words), functools.partial(check, **chosen), heavy, slow))

    return add
