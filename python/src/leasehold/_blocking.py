"""The client for threads.

It runs the coroutines of `_transaction` over a transport that blocks and never suspends, so each
ends at its first step and no event loop is needed.
"""

import functools
import os
import queue
import threading
import time
from collections.abc import Callable, Coroutine, Iterable
from types import TracebackType
from typing import Any, Concatenate, ParamSpec, Self, TypeAlias, TypeVar

import grpc

from leasehold import _transaction, _transport, errors
from leasehold._gateways import Gateways
from leasehold._transaction import Transaction as _Inner
from leasehold._values import Data, Outcome
from leasehold.v1 import gateway_pb2 as pb

T = TypeVar("T")
_Transact: TypeAlias = "grpc.StreamStreamMultiCallable[pb.Request, pb.Response]"
P = ParamSpec("P")


def _finish(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as done:
        result: T = done.value
        return result
    raise AssertionError("the blocking transport never suspends")


def _blocking(
    method: Callable[Concatenate[_Inner, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Transaction", P], T]:
    @functools.wraps(method)
    def call(self: "Transaction", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _finish(method(self._inner, *args, **kwargs))

    return call


class Transaction:
    """Reads see the committed state at one timestamp, and the transaction's own writes.

    It takes one call at a time. Leaving its `with` block commits it, or rolls it back on an exception.
    """

    def __init__(self, inner: _Inner) -> None:
        self._inner = inner

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        _finish(self._inner.__aexit__(kind, error, trace))

    get = _blocking(_Inner.get)
    batch_get = _blocking(_Inner.batch_get)
    scan = _blocking(_Inner.scan)
    lock = _blocking(_Inner.lock)
    lock_if = _blocking(_Inner.lock_if)
    skip_locked = _blocking(_Inner.skip_locked)
    start_ts = _blocking(_Inner.start_ts)
    token = _blocking(_Inner.token)
    commit = _blocking(_Inner.commit)
    rollback = _blocking(_Inner.rollback)

    def put(self, key: Data, value: Data) -> None:
        """Buffers a write. If it breaks a limit, the next call raises `Invalid` and nothing commits."""
        self._inner.put(key, value)

    def delete(self, key: Data) -> None:
        self._inner.delete(key)

    @property
    def lease_lost(self) -> bool:
        """The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts."""
        return self._inner.lease_lost


class Client:
    """A connection to one or more gateways, which threads may share. Create it after any fork.

    `gateways` defaults to `LEASEHOLD_GATEWAY`, or else 127.0.0.1:7500. `tls` is a folder from
    `leasehold certs`, and defaults to `LEASEHOLD_TLS`. Operators see `name` beside the locks. Times
    are in seconds: `timeout` is how long a gateway may be silent.
    """

    def __init__(
        self,
        gateways: str | Iterable[str] | None = None,
        *,
        name: str = "",
        lease: float = 5.0,
        lock_wait: float = 30.0,
        timeout: float = 10.0,
        tls: str | os.PathLike[str] | None = None,
    ) -> None:
        self._gateways = Gateways(gateways, tls, timeout, _Channel)
        self._defaults = _transaction.Defaults(self._gateways, name, lease, lock_wait)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def transaction(self, *, name: str | None = None, lease: float | None = None, pinned: bool = False) -> Transaction:
        """Sends nothing until its first call."""
        return Transaction(self._defaults.begin(name, lease, pinned))

    def run(self, work: Callable[[Transaction], T], *, attempts: int = 10) -> T:
        """Runs `work` and commits, again after transient errors, but never after `CommitUnknown`."""

        async def attempt(txn: _Inner) -> T:
            return work(Transaction(txn))

        return _finish(_transaction.run(self._defaults.begin, attempt, attempts))

    def get(self, key: Data) -> bytes | None:
        """Reads the latest committed value."""
        with self.transaction() as txn:
            return txn.get(key)

    def outcome(self, token: str) -> Outcome:
        """What became of a transaction, whichever client ran it."""
        return _finish(self._gateways.outcome(token, settle=False))

    def settle(self, token: str) -> Outcome:
        """Like `outcome`, but rolls an undecided transaction back, so the answer is final."""
        return _finish(self._gateways.outcome(token, settle=True))

    def close(self) -> None:
        """Open transactions are rolled back."""
        _finish(self._gateways.close())


class _Channel(_transport.Channel):
    def __init__(self, address: str, secure: grpc.ChannelCredentials | None) -> None:
        options = _transport.CHANNEL_OPTIONS
        self._address = address
        self._channel = (
            grpc.secure_channel(address, secure, options) if secure else grpc.insecure_channel(address, options)
        )
        self._transact: _Transact = self._channel.stream_stream(
            _transport.TRANSACT, pb.Request.SerializeToString, pb.Response.FromString
        )
        self._get_outcome = self._channel.unary_unary(
            _transport.GET_OUTCOME, pb.GetOutcomeRequest.SerializeToString, pb.Outcome.FromString
        )

    def open(self) -> _transport.Stream:
        return _Stream(self._address, self._transact)

    async def get_outcome(self, request: pb.GetOutcomeRequest, seconds: float) -> pb.Outcome:
        try:
            return self._get_outcome(request, timeout=seconds)
        except grpc.RpcError as error:
            raise _transport.from_status(self._address, error.code(), error.details()) from None

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    async def close(self) -> None:
        self._channel.close()


class _Stream(_transport.Stream):
    def __init__(self, address: str, transact: _Transact) -> None:
        outbox: queue.SimpleQueue[pb.Request | None] = queue.SimpleQueue()
        self._inbox: queue.SimpleQueue[_transport.Received] = queue.SimpleQueue()
        super().__init__(outbox.put, self._inbox.put)
        self._call = transact(iter(outbox.get, None))
        threading.Thread(target=self._read, args=[address], name="leasehold", daemon=True).start()

    def _read(self, address: str) -> None:
        reason: errors.Error = errors.Unavailable(f"the stream to gateway {address} was closed")
        try:
            for response in self._call:
                self.deliver(response)
        except grpc.RpcError as error:
            reason = _transport.from_status(address, error.code(), error.details())
        finally:
            self.deliver(reason)
            self.send(None)

    async def receive(self, seconds: float) -> _transport.Received | None:
        try:
            return self._inbox.get(timeout=seconds)
        except queue.Empty:
            return None

    def cancel(self) -> None:
        self._call.cancel()
