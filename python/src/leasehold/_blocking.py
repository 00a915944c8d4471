"""The client for threads: the asyncio client, on one event loop in the background.

So pings are answered while the application's own thread is busy, and an open transaction costs no thread.
"""

import asyncio
import collections
import contextlib
import functools
import os
import queue
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping
from types import TracebackType
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from leasehold import _background, aio, errors
from leasehold._caller import caller
from leasehold._retry import Retries
from leasehold._scan import PagedScan
from leasehold._transaction import Transaction as _Inner
from leasehold._values import Data, Key, Waited, evaluated, scan_of
from leasehold._watch import Committed

T = TypeVar("T")
W = TypeVar("W")
P = ParamSpec("P")


def _loop() -> asyncio.AbstractEventLoop:
    loop = _background.loop()
    if _background.is_this_thread():
        raise errors.Invalid("a finalizer cannot call the client from the client's own thread. Use a `with` block")
    return loop


class _Starts:
    """Hands calls to the loop. They share a wake-up, which costs a system call and so a turn at the GIL."""

    def __init__(self) -> None:
        self._waiting: collections.deque[Callable[[], None]] = collections.deque()
        self._round, self._woken_in = 0, -1

    def add(self, loop: asyncio.AbstractEventLoop, start: Callable[[], None]) -> None:
        self._waiting.append(start)
        if self._woken_in != (round_ := self._round):
            loop.call_soon_threadsafe(self._run)
            self._woken_in = round_

    def _run(self) -> None:
        self._round += 1
        for _ in range(len(self._waiting)):
            self._waiting.popleft()()


_starts = collections.defaultdict[asyncio.AbstractEventLoop, _Starts](_Starts)


def _finish(coroutine: Coroutine[Any, Any, T], of: _Inner | None = None, detaches: bool = False) -> T:
    """Shares no lock with the loop's thread, as a `concurrent.futures.Future` would: a signal handler may call the
    client while this thread holds it."""
    try:
        loop = _loop()
    except errors.Error:
        coroutine.close()
        raise
    running: list[asyncio.Task[T]] = []
    ended: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()

    def start() -> None:
        running.append(loop.create_task(coroutine))
        running[0].add_done_callback(end)

    def end(task: asyncio.Task[T]) -> None:
        running.clear()
        if not task.cancelled():
            task.exception()
        ended.put(task)

    def cancel() -> None:
        for task in running:
            task.cancel()
        if of is not None:
            (of._lose_handle if detaches else of._interrupt)()

    try:
        _starts[loop].add(loop, start)
        results = [_wait(loop, ended)]
    except BaseException:
        if of is not None:
            of._doomed = True
        # After a KeyboardInterrupt the call would otherwise go on unseen.
        loop.call_soon_threadsafe(cancel)
        raise
    # An error's traceback has this frame. A cycle through it would keep a dropped transaction, and its locks.
    return results.pop().result()


def _wait(loop: asyncio.AbstractEventLoop, ended: queue.SimpleQueue[T]) -> T:
    """The loop keeps every timeout, so this only watches that it runs."""
    probes: list[None] = []
    while len(probes) < _background.STUCK_SECONDS:
        with contextlib.suppress(queue.Empty):
            return ended.get(timeout=1)
        probes.append(None)
        loop.call_soon_threadsafe(probes.clear)
    raise RuntimeError(_background.STUCK)


def _clean_up(coroutine: Coroutine[Any, Any, None], of: _Inner | None = None) -> None:
    """Where no call can be made, there is nothing of this process's to end, or dropping it ends it."""
    with contextlib.suppress(errors.Invalid):
        _finish(coroutine, of)


def _blocking(
    method: Callable[Concatenate[_Inner, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Transaction", P], T]:
    @functools.wraps(method)
    def call(self: "Transaction", /, *args: P.args, **kwargs: P.kwargs) -> T:
        # A generator or a query runs on the application's thread, where it may block or call the client.
        named = {name: evaluated(value) for name, value in kwargs.items()}
        return _finish(method(self._inner, *map(evaluated, args), **named), self._inner)

    return call


def _opening(
    method: Callable[Concatenate[aio.Client, P], Coroutine[Any, Any, T]], wrap: Callable[[T], W]
) -> Callable[Concatenate["Client", P], W]:
    @functools.wraps(method)
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> W:
        return wrap(_finish(method(self._inner, *args, **kwargs)))

    return call


def _of_client(
    method: Callable[Concatenate[aio.Client, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    return _opening(method, lambda result: result)


class Transaction:
    """Reads see the committed state at one timestamp, and the transaction's own writes.

    It takes one call at a time. Leaving its `with` block commits it, or rolls it back on an exception.
    An exception only gives a resumed hold back.
    """

    def __init__(self, inner: _Inner) -> None:
        self._inner = inner

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        ending = self._inner._leave(error, self._inner._leaver())
        if error is None:
            _finish(ending, self._inner)
        else:
            _clean_up(ending, self._inner)

    get = _blocking(_Inner.get)
    batch_get = _blocking(_Inner.batch_get)
    scan = _blocking(_Inner.scan)
    lock = _blocking(_Inner.lock)
    lock_if = _blocking(_Inner.lock_if)
    skip_locked = _blocking(_Inner.skip_locked)
    lock_first = _blocking(_Inner.lock_first)
    unlock = _blocking(_Inner.unlock)
    take = _blocking(_Inner.take)
    start_ts = _blocking(_Inner.start_ts)
    token = _blocking(_Inner.token)
    commit = _blocking(_Inner.commit)

    def detach(self, ttl: float, *, publish: Mapping[Key, Data] | None = None) -> str:
        """Keeps the locks and the writes for `ttl` seconds, with no process to renew them. Gives the handle to resume.

        It first locks the rows that are written, and fails as a commit would. What it accepts can commit.
        From then on every call raises `Detached`, and leaving the `with` block does nothing.

        Everybody sees the rows of `publish` for as long as the hold has their keys, which must have no committed row.
        Others can find such a hold, so a first detach that gets no answer is not rolled back: it is `CommitUnknown`.
        """
        self._inner._check_open()
        return _finish(self._inner.detach(ttl, publish=evaluated(publish)), self._inner, detaches=True)

    def rollback(self) -> None:
        """Frees the locks, through another gateway if need be. It does not undo a commit.

        It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
        Unless the block's own thread calls this or `give_back`, outside a signal handler, the block fails.
        """
        self._inner._given_up_by.add(caller())
        (_finish if self._inner._link.resumed else _clean_up)(self._inner._roll_back(), self._inner)

    def give_back(self) -> None:
        """Leaves a hold that it has resumed as it was detached. Any other transaction is rolled back."""
        self._inner._given_up_by.add(caller())
        _clean_up(self._inner._give_back(), self._inner)

    def scan_iter(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """Like `scan`, but keeps only a page at a time. Calls may be made between rows, and it shows no later write."""

        def rows(scan: PagedScan) -> Iterator[tuple[bytes, bytes]]:
            while scan.is_open:
                yield from _finish(scan.page(), self._inner)

        return rows(self._inner._begin_scan(scan_of(start, end, prefix, limit, reverse)))

    def put(self, key: Data, value: Data, *, ttl: float | None = None) -> None:
        """Buffers a write. The row is deleted `ttl` seconds after the commit, unless it is written again."""
        self._inner.put(key, value, ttl=ttl)

    def delete(self, key: Data) -> None:
        self._inner.delete(key)

    def add(self, key: Data, amount: int) -> None:
        """Adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero."""
        self._inner.add(key, amount)

    @property
    def next_handle(self) -> str | None:
        """For a resumed transaction: what `detach` will give. If that fails, either this works or the old handle."""
        return self._inner.next_handle

    @property
    def waited(self) -> Waited | None:
        """How long the last call stood in line, and for whom, if it did."""
        return self._inner.waited

    @property
    def lease_lost(self) -> bool:
        """The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts."""
        return self._inner.lease_lost


class Snapshot:
    """The committed state at one timestamp, until it is closed or dropped. It takes one call at a time."""

    def __init__(self, inner: aio.Snapshot) -> None:
        self._inner, self.timestamp, self.cluster = inner, inner.timestamp, inner.cluster
        reader = Transaction(inner._reader)
        self.get, self.batch_get = reader.get, reader.batch_get
        self.scan, self.scan_iter = reader.scan, reader.scan_iter

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def keep(self, name: str, keep: float | None = None) -> None:
        """Has the cluster keep it under this name, for `keep` seconds or else a day."""
        _finish(self._inner.keep(name, keep))

    def close(self) -> None:
        _clean_up(self._inner.close())


class Watch:
    """Iterates over commits, whole and in timestamp order, and moves to another gateway if one fails.

    After a transient error it can be used again, and misses nothing. It is for one thread at a time.
    """

    def __init__(self, inner: aio.Watch) -> None:
        self._inner = inner

    @property
    def cursor(self) -> str:
        """Goes on after all that has been returned. It also moves while nothing commits."""
        return self._inner.cursor

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Committed:
        self._inner._note_handled()
        while not self._inner._ready:
            _finish(self._inner._fill())
        return self._inner._pop()

    def next_batch(self) -> list[Committed]:
        """The commits that are at hand, or none after about half a second without one."""
        _finish(self._inner._fill_batch())
        return self._inner._pop_all()

    def acknowledge(self, cursor: str | None = None) -> None:
        """Moves the watch's name past `cursor`, or past all that has been returned."""
        _finish(self._inner.acknowledge(cursor))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        _clean_up(self._inner.close())


class Client:
    """A connection to one or more gateways, which threads may share. It connects at its first call.

    `gateways` defaults to `LEASEHOLD_GATEWAY`, or else 127.0.0.1:7500. `tls` is a folder from
    `leasehold certs`, and defaults to `LEASEHOLD_TLS`. Operators see `name` beside the locks. Times
    are in seconds: `timeout` is how long a gateway may be silent, and `max_hold` how long a transaction may be open.
    """

    def __init__(
        self,
        gateways: str | Iterable[str] | None = None,
        *,
        name: str = "",
        lease: float = 5.0,
        lock_wait: float = 30.0,
        max_hold: float | None = None,
        timeout: float = 10.0,
        tls: str | os.PathLike[str] | None = None,
    ) -> None:
        self._inner = aio.Client(
            gateways, name=name, lease=lease, lock_wait=lock_wait, max_hold=max_hold, timeout=timeout, tls=tls
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def transaction(
        self,
        *,
        name: str | None = None,
        lease: float | None = None,
        pinned: bool = False,
        max_hold: float | None = None,
        serializable: bool = False,
        traceparent: str | None = None,
    ) -> Transaction:
        """Sends nothing until its first call. With `serializable`, the commit fails if what it has read has changed."""
        return Transaction(
            self._inner.transaction(
                name=name,
                lease=lease,
                pinned=pinned,
                max_hold=max_hold,
                serializable=serializable,
                traceparent=traceparent,
            )
        )

    def run(
        self,
        work: Callable[[Transaction], T],
        *,
        attempts: int = 10,
        serializable: bool = False,
        traceparent: str | None = None,
    ) -> T:
        """Runs `work` and commits, again after transient errors, but never after `CommitUnknown`."""
        retries = Retries(attempts)
        while True:
            try:
                with self.transaction(serializable=serializable, traceparent=traceparent) as txn:
                    if retries.has_failed:
                        _finish(retries.follow(txn._inner), txn._inner)
                    return work(txn)
            except errors.Error as error:
                if not _finish(retries.prepare(txn._inner, error)):
                    raise

    get = _of_client(aio.Client.get)
    put = _of_client(aio.Client.put)
    delete = _of_client(aio.Client.delete)
    add = _of_client(aio.Client.add)
    extend = _of_client(aio.Client.extend)
    find_hold = _of_client(aio.Client.find_hold)
    available = _of_client(aio.Client.available)
    held = _of_client(aio.Client.held)
    outcome = _of_client(aio.Client.outcome)
    settle = _of_client(aio.Client.settle)
    resume = _opening(aio.Client.resume, Transaction)
    snapshots = _of_client(aio.Client.snapshots)
    drop_snapshot = _of_client(aio.Client.drop_snapshot)
    snapshot = _opening(aio.Client.snapshot, Snapshot)
    watch = _opening(aio.Client.watch, Watch)

    def close(self) -> None:
        """Open transactions are rolled back."""
        _clean_up(self._inner.close())
