"""A transaction's stream, and the pings that keep its lease.

Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.

Invariant: `good_until` is never past the lease's end. It counts from when a message of this process left, so a report
that waited in a socket through a pause proves nothing new.
"""

import asyncio
import collections
import contextlib
import functools
import math
import time
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING, Generic, TypeVar

import grpc

from leasehold import _process, errors
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_Message = TypeVar("_Message", pb.Request, pb.GroupEcho)

_SLICE_SECONDS = 0.25
_UNHEARD_SECONDS = 2.0
DIAGNOSIS_SECONDS = 1.0

now = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic
"""Counts the time for which the machine was suspended, as leases do."""


class Stuck(errors.Unavailable):
    """A stream has not been taken, although its gateway answers on a new connection."""


class _Outbox(Generic[_Message]):
    """Sends an echo ahead of all that waits, and remembers when each message left."""

    def __init__(self, kind: type[_Message]) -> None:
        self._kind: type[_Message] = kind
        self._waiting: collections.deque[_Message] = collections.deque()
        self._pong = 0
        self._closed = False
        self._news = asyncio.Event()
        self._left_at: collections.deque[float] = collections.deque()
        self._forgotten = 0

    def send(self, message: _Message) -> None:
        self._waiting.append(message)
        self._news.set()

    def echo(self, number: int) -> None:
        self._pong = number
        self._news.set()

    def close(self) -> None:
        self._closed = True
        self._news.set()

    def counts_from(self, lease: pb.Lease) -> float:
        """When the last message left that the gateway had read by this report."""
        while self._forgotten + 1 < lease.received:
            self._left_at.popleft()
            self._forgotten += 1
        return self._left_at[0]

    async def messages(self) -> AsyncIterator[_Message]:
        while not self._closed:
            if self._pong:
                message, self._pong = self._kind(pong=self._pong), 0
            elif self._waiting:
                message = self._waiting.popleft()
            else:
                self._news.clear()
                await self._news.wait()
                if _process.is_forked():
                    # Even the end of the messages would be written to the parent's connection.
                    await asyncio.Future()
                continue
            self._left_at.append(now())
            yield message


class Stream:
    def __init__(self, channel: "Channel", number: int, lease_ms: int) -> None:
        self._channel = channel
        self.member = pb.Member(group=channel.group, number=number)
        self._outbox = _Outbox(pb.Request)
        self._inbox: asyncio.Queue[pb.Response | errors.Error] = asyncio.Queue()
        call = channel.transact(self._outbox.messages())
        self._call: grpc.aio.Call | None = call
        self.reader = asyncio.create_task(self._read(call))
        self.good_until = -math.inf
        self._serial: float = 0
        self._heard_at = now()
        self._accepted = False
        self.spoke_at = -math.inf
        """When the gateway took it, or last sent it anything."""
        self._lease = lease_ms / 1000
        self._reached_at = now()
        """When the latest message left that is known to have reached the gateway on this connection."""
        self.detoured_at = -math.inf

    @property
    def interval(self) -> float:
        """The longest time between the gateway's pings."""
        return min(self._lease / 5, 1)

    def is_stuck(self, at: float) -> bool:
        """Its echoes do not seem to arrive, but it can still be saved.

        An echo is confirmed by the next ping. After a cut that its lease survives, TCP resends within two leases.
        """
        late = self._reached_at + 2.5 * self.interval + _SLICE_SECONDS
        return self._accepted and late < at < min(late + 2 * self._lease, max(late, self.detoured_at) + self._lease)

    def is_unheard(self, at: float, others_are_stuck: bool) -> bool:
        """The gateway has not taken it, and either says nothing on its connection or hears nothing there."""
        since = self._heard_at if others_are_stuck else max(self._heard_at, self._channel.heard_at)
        return not self._accepted and at > since + _UNHEARD_SECONDS

    def share_pings(self) -> None:
        self._channel.share_pings(least=1)

    def begin_again(self) -> None:
        self._channel.silent = True
        self._inbox.put_nowait(Stuck(f"the connection to gateway {self._channel.endpoint.address} has fallen silent"))

    def send(self, request: pb.Request) -> None:
        self._outbox.send(request)

    def hear(self) -> None:
        self.spoke_at = self._heard_at = self._channel.heard_at = now()
        self._channel.asked_at = None

    def note_lease(self, lease: pb.Lease, counts_from: float) -> None:
        self._reached_at = max(self._reached_at, counts_from)
        if lease.serial > self._serial:
            self._serial, self.good_until = lease.serial, counts_from + lease.good_ms / 1000

    def _lose_lease(self) -> None:
        self._serial, self.good_until = math.inf, -math.inf

    async def receive(self, patience: float, to_accept: float) -> pb.Response:
        """The next message that is not a ping.

        Raises if the stream breaks, or is silent for `patience`, or if the gateway has not taken it within `to_accept`.
        """
        # Silence is counted in slices, so that a pause of this process is not blamed on the gateway.
        silence = 0.0
        while (left := (patience if self._accepted else to_accept) - silence) > 0:
            heard_at, seconds = self._heard_at, min(left, patience / 4, _SLICE_SECONDS)
            try:
                async with asyncio.timeout(seconds):
                    received = await self._inbox.get()
            except TimeoutError:
                if self._accepted:
                    # Its own pings may be behind a large message, and a little later so would the shared ones' start.
                    self.share_pings()
                silence = silence + seconds if self._heard_at == heard_at else min(now() - self._heard_at, seconds)
                continue
            if isinstance(received, errors.Error):
                raise received
            return received
        self._channel.silent = True
        raise errors.Unavailable(f"gateway {self._channel.endpoint.address} has fallen silent")

    def cancel(self) -> None:
        """Breaks the stream. Safe from any thread, and more than once."""
        if (call := self._call) is not None and not _process.is_forked():
            # A loop that is closed has ended its streams.
            with contextlib.suppress(RuntimeError):
                self.reader.get_loop().call_soon_threadsafe(call.cancel)

    async def _read(self, call: "grpc.aio.StreamStreamCall[pb.Request, pb.Response]") -> None:
        reason: errors.Error = errors.Unavailable(f"the stream to gateway {self._channel.endpoint.address} was closed")
        answered = False
        try:
            await call.initial_metadata()
            self._accepted = True
            if not call.done():
                self.spoke_at, self._channel.asked_at = now(), None
            async for response in call:
                self.hear()
                answered = True
                if response.HasField("lease"):
                    self.note_lease(response.lease, self._outbox.counts_from(response.lease))
                elif response.HasField("ended"):
                    self._lose_lease()
                if response.HasField("resumed"):
                    self._lease = response.resumed.lease_ms / 1000
                if response.HasField("ping"):
                    self._outbox.echo(response.ping.number)
                    self._channel.share_pings()
                else:
                    self._inbox.put_nowait(response)
        except grpc.aio.AioRpcError as error:
            hidden = error.code() is grpc.StatusCode.INTERNAL and not answered
            status = await self._channel.refusal(DIAGNOSIS_SECONDS) if hidden else None
            reason = await self._channel.explain(status or error, 0 if answered else DIAGNOSIS_SECONDS)
        except asyncio.CancelledError:
            # Not raised again: its traceback would keep the call, and so gRPC, alive.
            call.cancel()
        finally:
            self._call = None
            self._lose_lease()
            self._inbox.put_nowait(reason)
            self._outbox.close()


async def keep_alive(channel: "Channel") -> None:
    """Answers one ping for all of a channel's streams. Each message costs several turns at the GIL, so a busy process
    could not answer one for each. Once this has ended, for whatever reason, they get their own again."""
    outbox = _Outbox(pb.GroupEcho)
    outbox.send(pb.GroupEcho(group=channel.group))
    call = channel.group_pings(outbox.messages())
    try:
        async for ping in call:
            outbox.echo(ping.number)
            for number, lease in ping.leases.items():
                counts_from = outbox.counts_from(lease)
                if stream := channel.streams.get(number):
                    stream.hear()
                    stream.note_lease(lease, counts_from)
    except grpc.aio.AioRpcError:
        pass
    except asyncio.CancelledError:
        call.cancel()
    finally:
        outbox.close()
