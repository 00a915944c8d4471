"""Real clusters and gateways."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

BINARY = os.environ["LEASEHOLD_BINARY"]
Process = subprocess.Popen[str]
Spawn = Callable[..., Process]


def read_line(process: Process) -> str:
    assert process.stdout is not None
    line = process.stdout.readline()
    assert line, "the process has ended"
    return line.strip()


def address_of(server: Process) -> str:
    return read_line(server).removeprefix("Listening on ").removesuffix(".")


def eventually(condition: Callable[[], object], seconds: float = 20) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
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
        eventually(lambda: up.poll() is not None or (manifest.exists() and "gateway" in manifest.read_text()), 120)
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

    def has_waiter(self, prefix: str) -> bool:
        return any(lock["waiters"] for lock in self.locks(prefix))

    def consumers(self) -> list[dict[str, Any]]:
        """Only the meta group's leader lists them, and on a busy machine that may not answer in time."""
        argv, deadline = [BINARY, "status", "--json", "--endpoints", self.endpoints], time.monotonic() + 20
        while not (status := json.loads(subprocess.run(argv, stdout=subprocess.PIPE).stdout))["meta"]["leader"]:
            assert time.monotonic() < deadline
        return list(status["consumers"])


@contextlib.contextmanager
def start_cluster(folder: Path, *arguments: str) -> Iterator[Cluster]:
    argv = [BINARY, "up", "--dir", str(folder), "--port", "0", *arguments]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, text=True) as up:
        try:
            yield Cluster(up, folder)
        finally:
            up.terminate()


class Gateway:
    def __init__(self, spawn: Spawn, endpoints: str, *arguments: str) -> None:
        self.process = spawn(BINARY, "gateway", "--listen", "127.0.0.1:0", "--endpoints", endpoints, *arguments)
        self.address = address_of(self.process)

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class MeteredGateway(Gateway):
    def __init__(self, spawn: Spawn, endpoints: str, *arguments: str) -> None:
        with reserved_address() as self.metrics_address:
            super().__init__(spawn, endpoints, "--metrics", self.metrics_address, *arguments)

    def page(self, path: str) -> list[str]:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self.metrics_address}{path}") as page:
            return list(page.read().decode().splitlines())

    def metrics(self) -> list[str]:
        return self.page("/metrics")
