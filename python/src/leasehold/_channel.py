"""The connection to one gateway, and a transaction's stream on it.

Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import TypeAlias

import grpc

from leasehold import errors
from leasehold.v1 import gateway_pb2 as pb

_Transact: TypeAlias = "grpc.aio.StreamStreamMultiCallable[pb.Request, pb.Response]"

_OPTIONS = [
    # A gateway that comes back is used again within a second, not gRPC's two minutes.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Or a new channel would share the connection of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]
_SLICE_SECONDS = 0.25
# Pings come at least every second.
_LEAST_PATIENCE = 2.0


class Channel:
    def __init__(self, address: str, secure: grpc.ChannelCredentials | None) -> None:
        self._address, self._secure = address, secure
        self._channel = channel = (
            grpc.aio.secure_channel(address, secure, _OPTIONS)
            if secure
            else grpc.aio.insecure_channel(address, _OPTIONS)
        )
        self._transact: _Transact = channel.stream_stream(
            "/leasehold.v1.Gateway/Transact", pb.Request.SerializeToString, pb.Response.FromString
        )
        self._get_outcome = channel.unary_unary(
            "/leasehold.v1.Gateway/GetOutcome", pb.GetOutcomeRequest.SerializeToString, pb.Outcome.FromString
        )
        self._streams: set[Stream] = set()
        self._questions: set[grpc.aio.Call] = set()
        self._closed = False
        self._silent = False

    def successor(self) -> "Channel | None":
        """A new connection, if this one has been silent. After a cut, TCP may wait as long again before it resends."""
        return Channel(self._address, self._secure) if self._silent and not self._closed else None

    def open(self) -> "Stream":
        self._check_open()
        stream = Stream(self._address, self._transact, self._fell_silent)
        self._streams.add(stream)
        stream.reader.add_done_callback(lambda _: self._streams.discard(stream))
        return stream

    async def get_outcome(self, request: pb.GetOutcomeRequest, seconds: float) -> pb.Outcome:
        self._check_open()
        call = self._get_outcome(request, timeout=seconds)
        self._questions.add(call)
        try:
            return await call
        except grpc.aio.AioRpcError as error:
            if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
                self._fell_silent()
            raise _from_status(self._address, error) from None
        finally:
            self._questions.discard(call)

    async def close_when_idle(self) -> None:
        """Waits for the calls that are open. No more may be started."""
        ends = [*(stream.reader for stream in self._streams), *(call.code() for call in self._questions)]
        await asyncio.gather(*ends, return_exceptions=True)
        await self.close()

    async def close(self) -> None:
        self._closed = True
        for stream in self._streams:
            stream.cancel()
        await asyncio.gather(*(stream.reader for stream in self._streams), return_exceptions=True)
        await self._channel.close(None)

    def _fell_silent(self) -> None:
        self._silent = True

    def _check_open(self) -> None:
        if self._closed:
            raise errors.Invalid("the client is closed")


class Stream:
    def __init__(self, address: str, transact: _Transact, on_silence: Callable[[], None]) -> None:
        self._on_silence = on_silence
        self._outbox: asyncio.Queue[pb.Request | None] = asyncio.Queue()
        self._inbox: asyncio.Queue[pb.Response | errors.Error] = asyncio.Queue()
        self._call = transact(self._requests())
        self.reader = asyncio.create_task(self._read(address))
        self.heard_at = time.monotonic()
        self.in_doubt = False

    def send(self, request: pb.Request) -> None:
        self._outbox.put_nowait(request)

    async def receive(self, patience: float) -> pb.Response:
        """The next message that is not a ping. Raises if the stream breaks, or is silent for `patience`."""
        # Silence is counted in slices, so that a pause of this process is not blamed on the gateway.
        silence = 0.0
        while silence <= max(patience, _LEAST_PATIENCE):
            heard_at = self.heard_at
            try:
                async with asyncio.timeout(_SLICE_SECONDS):
                    received = await self._inbox.get()
            except TimeoutError:
                silence = silence + _SLICE_SECONDS if self.heard_at == heard_at else 0.0
                continue
            if isinstance(received, errors.Error):
                raise received
            return received
        self._on_silence()
        raise errors.Unavailable("the gateway has fallen silent")

    def cancel(self) -> None:
        """Breaks the stream. Safe from any thread, and more than once."""
        # A loop that is closed has ended its streams.
        with contextlib.suppress(RuntimeError):
            self.reader.get_loop().call_soon_threadsafe(self._call.cancel)

    async def _requests(self) -> AsyncIterator[pb.Request]:
        while (request := await self._outbox.get()) is not None:
            yield request

    async def _read(self, address: str) -> None:
        reason: errors.Error = errors.Unavailable(f"the stream to gateway {address} was closed")
        try:
            async for response in self._call:
                self.heard_at = time.monotonic()
                if response.HasField("ping"):
                    self.send(pb.Request(pong=response.ping.number))
                    self.in_doubt = response.ping.lease_in_doubt
                else:
                    self._inbox.put_nowait(response)
        except grpc.aio.AioRpcError as error:
            reason = _from_status(address, error)
        finally:
            self.in_doubt = True
            self._inbox.put_nowait(reason)
            self._outbox.put_nowait(None)


def _from_status(address: str, error: grpc.aio.AioRpcError) -> errors.Error:
    message = f"gateway {address}: {error.details() or error.code().name}"
    match error.code():
        case grpc.StatusCode.INVALID_ARGUMENT | grpc.StatusCode.OUT_OF_RANGE:
            return errors.Invalid(message)
        case grpc.StatusCode.RESOURCE_EXHAUSTED:
            return errors.Overloaded(message)
    return errors.Unavailable(message)


def credentials(folder: str | os.PathLike[str]) -> grpc.ChannelCredentials:
    """Reads a folder that `leasehold certs` wrote."""
    authority, key, certificate = (Path(folder, name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem"))
    return grpc.ssl_channel_credentials(authority, key, certificate)
