"""The client under test, as seen through its driver. conformance/README.md describes the messages."""

import contextlib
import itertools
import json
import os
import queue
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from harness.servers import Process, read_line

T = TypeVar("T")
Wanted = Sequence[str] | Mapping[str, str | bool]
ABSENT, ANY = False, True
_START = time.monotonic()


class Failure(Exception):
    """An error that the client has given."""

    def __init__(self, call: int | str, fields: dict[str, Any]) -> None:
        super().__init__(fields)
        self.call, self.fields = call, fields

    @property
    def kind(self) -> str:
        return str(self.fields["kind"])


def declined() -> Failure:
    """For work to raise: an error of the application's own."""
    return Failure("application", {"kind": "application"})


def outage() -> Failure:
    """For work to raise: a transient error, as from another client."""
    return Failure("unavailable", {"kind": "unavailable"})


@contextlib.contextmanager
def fails(*kinds: str, saying: str = "", **fields: object) -> Iterator[dict[str, Any]]:
    """Expects an error of one of these kinds with these fields. What it yields has all its fields afterwards."""
    caught: dict[str, Any] = {}
    try:
        yield caught
    except Failure as failure:
        caught.update(failure.fields)
        is_expected = failure.kind in kinds and re.search(saying, caught.get("message", ""))
        assert is_expected and caught | fields == caught, f"expected {kinds} {saying} {fields}"
    else:
        raise AssertionError(f"expected {kinds}, but it succeeded")


def tries(call: Callable[[], T], *kinds: str) -> T | None:
    """Gives nothing after an error of these kinds."""
    try:
        return call()
    except Failure as failure:
        if failure.kind not in kinds:
            raise
        return None


class Driver:
    def __init__(self, process: Process) -> None:
        self.process = process
        self.features: list[str] = json.loads(read_line(process))["features"]
        self._ids = itertools.count(1)
        self._waiting: dict[int, queue.SimpleQueue[dict[str, Any]]] = {}
        self._writing, self._has_ended = threading.Lock(), False
        threading.Thread(target=self._read, daemon=True).start()

    def connect(self, gateways: list[str], **options: object) -> "Client":
        return Client(self, self.call(None, "connect", gateways=gateways, **options))

    def send(self, on: str | None, call: str, **arguments: object) -> queue.SimpleQueue[dict[str, Any]]:
        assert self.process.stdin is not None
        answers = self._waiting[number := next(self._ids)] = queue.SimpleQueue()
        assert not self._has_ended, "the driver has ended"
        line = json.dumps({"id": number, "on": on, "call": call, "with": arguments})
        with self._writing:
            self._log(">", line)
            print(line, file=self.process.stdin, flush=True)
        return answers

    def call(self, on: str | None, call: str, **arguments: object) -> Any:
        return _result(self.send(on, call, **arguments).get())

    def busiest_thread_seconds(self) -> float:
        """The most processor time that any of its threads has used."""
        ticks = []
        for thread in Path(f"/proc/{self.process.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                ticks.append(sum(map(int, (thread / "stat").read_text().rpartition(")")[2].split()[11:13])))
        return max(ticks) / os.sysconf("SC_CLK_TCK")

    def _read(self) -> None:
        for line in self.process.stdout or ():
            self._log("<", line)
            message = json.loads(line)
            self._waiting[message["id"]].put(message)
        self._has_ended = True
        for number, answers in list(self._waiting.items()):
            answers.put({"id": number, "error": {"kind": "driver", "message": "the driver has ended"}})

    def _log(self, direction: str, line: str) -> None:
        print(f"{time.monotonic() - _START:8.3f} {self.process.pid} {direction} {line[:300].rstrip()}\n", end="")


def _result(message: dict[str, Any]) -> Any:
    if "error" in message:
        raise Failure(message["id"], message["error"])
    return message.get("ok")


def _pairs(keys: Wanted) -> list[tuple[str, str | bool]]:
    return list(keys.items()) if isinstance(keys, Mapping) else [(key, ANY) for key in keys]


class Remote:
    """An object in the driver."""

    def __init__(self, driver: Driver, name: str) -> None:
        self.driver, self._name = driver, name

    def call(self, call: str, **arguments: object) -> Any:
        return self.driver.call(self._name, call, **arguments)


class Rows(Remote):
    """What clients and transactions both have."""

    def get(self, key: str, **options: object) -> Any:
        return self.call("get", key=key, **options)

    def put(self, key: str, value: str, **options: object) -> None:
        self.call("put", key=key, value=value, **options)

    def delete(self, key: str) -> None:
        self.call("delete", key=key)

    def add(self, key: str, amount: int) -> None:
        self.call("add", key=key, amount=str(amount))


class Scan(Remote):
    def read(self, count: int | None = None) -> list[tuple[str, str]]:
        return [tuple(row) for row in self.call("read", count=count)]


class Transaction(Rows):
    """The work of a block, which is running in the driver until `leave`."""

    def __init__(self, driver: Driver, name: str, block: queue.SimpleQueue[dict[str, Any]]) -> None:
        super().__init__(driver, name)
        self._block = block

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is None or isinstance(error, Failure):
            self.leave(error)
            assert error is None, "the block has swallowed an error"

    def leave(self, error: Failure | None = None) -> None:
        self.call("leave", error=error and error.call)
        _result(self._block.get())

    def put_all(self, rows: Sequence[tuple[str, str]]) -> None:
        self.call("put_all", rows=rows)

    def batch_get(self, keys: Sequence[str]) -> Any:
        return self.call("batch_get", keys=keys)

    def scan(self, **options: object) -> list[tuple[str, str]]:
        return [tuple(row) for row in self.call("scan", **options)]

    def scan_iter(self, **options: object) -> Scan:
        return Scan(self.driver, self.call("scan_iter", **options))

    def lock(self, keys: Sequence[str], **options: object) -> Any:
        return self.call("lock", keys=keys, **options)

    def lock_if(self, expected: Wanted, **options: object) -> Any:
        return self.call("lock_if", expected=_pairs(expected), **options)

    def skip_locked(self, expected: Wanted, limit: int) -> dict[str, str | None]:
        rows = self.call("skip_locked", expected=_pairs(expected), limit=limit)
        assert len(dict(rows)) == len(rows)
        return dict(rows)

    def lock_first(self, groups: Sequence[Wanted]) -> Any:
        return self.call("lock_first", groups=[_pairs(group) for group in groups])

    def unlock(self, keys: Sequence[str]) -> None:
        self.call("unlock", keys=keys)

    def take(self, key: str, amount: int) -> None:
        self.call("take", key=key, amount=str(amount))

    def start_ts(self) -> int:
        return int(self.call("start_ts"))

    def token(self) -> str:
        return str(self.call("token"))

    def detach(self, ttl_ms: int = 600_000, publish: Mapping[str, str] | None = None, **options: object) -> str:
        rows = {} if publish is None else {"publish": list(publish.items())}
        return str(self.call("detach", ttl_ms=ttl_ms, **rows, **options))

    def commit(self) -> int:
        """Zero if there was nothing to commit."""
        return int(self.call("commit") or 0)

    def rollback(self) -> None:
        self.call("rollback")

    def give_back(self) -> None:
        self.call("give_back")

    def lease_lost(self) -> bool:
        return bool(self.call("lease_lost"))

    def next_handle(self) -> Any:
        return self.call("next_handle")


class Watch(Remote):
    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def next(self, **options: object) -> dict[str, Any]:
        commit = self.call("next", **options)
        return {**commit, "writes": [tuple(row) for row in commit["writes"]]}

    def values(self, count: int) -> list[str | None]:
        """Of the first row of so many commits."""
        return [self.next()["writes"][0][1] for _ in range(count)]

    def close(self) -> None:
        self.call("close")


class Client(Rows):
    def transaction(self, **options: object) -> Transaction:
        return self._enter("transaction", **options)

    def resume(self, handle: str, **options: object) -> Transaction:
        return self._enter("resume", handle=handle, **options)

    def snapshot(self, **options: object) -> Transaction:
        return self._enter("snapshot", **options)

    def run(self, work: Callable[[Transaction], T], **options: object) -> T:
        block = self.driver.send(self._name, "run", **options)
        results: list[T] = []
        while "work" in (message := block.get()):
            txn, error = Transaction(self.driver, message["work"], block), None
            try:
                results = [work(txn)]
            except Failure as failure:
                results, error = [], failure.call
            txn.call("leave", error=error)
        _result(message)
        assert results, "run has swallowed an error"
        return results[0]

    def extend(self, handle: str, ttl_ms: int) -> float:
        return float(self.call("extend", handle=handle, ttl_ms=ttl_ms))

    def find_hold(self, key: str) -> Any:
        return self.call("find_hold", key=key)

    def available(self, key: str) -> int:
        return int(self.call("available", key=key))

    def held(self, prefix: str) -> Any:
        return self.call("held", prefix=prefix)

    def outcome(self, token: str) -> Any:
        return self.call("outcome", token=token)

    def settle(self, token: str) -> Any:
        return self.call("settle", token=token)

    def watch(self, **options: object) -> Watch:
        return self.begin_watch(**options)()

    def begin_watch(self, **options: object) -> Callable[[], Watch]:
        """Gives a call that waits until it is open."""
        answers = self.driver.send(self._name, "watch", **options)
        return lambda: Watch(self.driver, _result(answers.get()))

    def close(self) -> None:
        self.call("close")

    def hold(self, key: str, **options: object) -> str:
        """Detaches a transaction that sells the row to Ann."""
        with self.transaction(**options) as txn:
            txn.put(key, "ann")
            return txn.detach()

    def _enter(self, call: str, **arguments: object) -> Transaction:
        block = self.driver.send(self._name, call, **arguments)
        _result(message := block.get())
        return Transaction(self.driver, message["work"], block)
