"""The client for asyncio.

Pings are answered by a task, so an event loop that is blocked for a whole lease loses its locks.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import Self, TypeAlias, TypeVar

import grpc

from leasehold import _transaction, _transport, errors
from leasehold._gateways import Gateways
from leasehold._transaction import Transaction
from leasehold._values import Data, Outcome
from leasehold.v1 import gateway_pb2 as pb

__all__ = ["Client", "Transaction"]

T = TypeVar("T")
_Transact: TypeAlias = "grpc.aio.StreamStreamMultiCallable[pb.Request, pb.Response]"


class Client:
    """Like `leasehold.Client`. Create it inside the event loop that will use it."""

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

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def transaction(self, *, name: str | None = None, lease: float | None = None, pinned: bool = False) -> Transaction:
        """Sends nothing until its first call."""
        return self._defaults.begin(name, lease, pinned)

    async def run(self, work: Callable[[Transaction], Awaitable[T]], *, attempts: int = 10) -> T:
        """Runs `work` and commits, again after transient errors, but never after `CommitUnknown`."""
        return await _transaction.run(self.transaction, work, attempts)

    async def get(self, key: Data) -> bytes | None:
        """Reads the latest committed value."""
        async with self.transaction() as txn:
            return await txn.get(key)

    async def outcome(self, token: str) -> Outcome:
        """What became of a transaction, whichever client ran it."""
        return await self._gateways.outcome(token, settle=False)

    async def settle(self, token: str) -> Outcome:
        """Like `outcome`, but rolls an undecided transaction back, so the answer is final."""
        return await self._gateways.outcome(token, settle=True)

    async def close(self) -> None:
        """Open transactions are rolled back."""
        await self._gateways.close()


class _Channel(_transport.Channel):
    def __init__(self, address: str, secure: grpc.ChannelCredentials | None) -> None:
        options = _transport.CHANNEL_OPTIONS
        self._address = address
        self._channel = (
            grpc.aio.secure_channel(address, secure, options) if secure else grpc.aio.insecure_channel(address, options)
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
            return await self._get_outcome(request, timeout=seconds)
        except grpc.aio.AioRpcError as error:
            raise _transport.from_status(self._address, error.code(), error.details()) from None

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def close(self) -> None:
        await self._channel.close(None)


class _Stream(_transport.Stream):
    def __init__(self, address: str, transact: _Transact) -> None:
        self._outbox: asyncio.Queue[pb.Request | None] = asyncio.Queue()
        self._inbox: asyncio.Queue[_transport.Received] = asyncio.Queue()
        super().__init__(self._outbox.put_nowait, self._inbox.put_nowait)
        self._call = transact(self._requests())
        self._reader = asyncio.create_task(self._read(address))

    async def _requests(self) -> AsyncIterator[pb.Request]:
        while (request := await self._outbox.get()) is not None:
            yield request

    async def _read(self, address: str) -> None:
        reason: errors.Error = errors.Unavailable(f"the stream to gateway {address} was closed")
        try:
            async for response in self._call:
                self.deliver(response)
        except grpc.aio.AioRpcError as error:
            reason = _transport.from_status(address, error.code(), error.details())
        finally:
            self.deliver(reason)
            self.send(None)

    async def receive(self, seconds: float) -> _transport.Received | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                return await self._inbox.get()
        return None

    def cancel(self) -> None:
        # A loop that is closed has ended its streams.
        with contextlib.suppress(RuntimeError):
            self._reader.get_loop().call_soon_threadsafe(self._call.cancel)
