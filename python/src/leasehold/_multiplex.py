"""One gRPC stream for many transactions. Each of its messages costs several turns at the GIL, so they share those."""

import asyncio
import collections
import itertools
import math
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

import grpc

from leasehold import _process, errors
from leasehold._stream import Stream, Stuck, now
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_MESSAGE_BYTES = 30 << 10
"""One fragment can take a message past this."""
_FRAMING_BYTES = 20
_DIAL_SECONDS = 2.0
"""A dial that fails later than this was not refused. gRPC gives one up after 20 s, whatever the client's timeout."""


class Multiplex:
    def __init__(self, channel: "Channel") -> None:
        self.channel, self.loop = channel, asyncio.get_running_loop()
        self.is_sealed = False
        """It takes no more streams, and ends with its last."""
        self._streams: dict[int, Stream] = {}
        self._numbers = itertools.count(1)
        self._turns = collections.OrderedDict[Stream, None]()
        self._news, self._may_write = asyncio.Event(), asyncio.Event()
        self.reader = asyncio.create_task(self._read())
        self.reader.add_done_callback(self._break)

    def open(self, member: int, lease_ms: int) -> Stream:
        stream = Stream(self, next(self._numbers), member, lease_ms)
        self._streams[stream.number] = self.channel.session.members[member] = stream
        return stream

    def remove(self, stream: Stream) -> None:
        del self._streams[stream.number], self.channel.session.members[stream.member]
        if self.is_sealed:
            self.seal()

    def seal(self) -> None:
        self.is_sealed = True
        if not self._streams:
            self.reader.cancel()

    def give_turn(self, stream: Stream) -> None:
        self._turns[stream] = None
        self._news.set()

    def _break(self, reader: asyncio.Task[errors.Error | None]) -> None:
        self.is_sealed, reason = True, (not reader.cancelled() and reader.result()) or self.channel.closed()
        for stream in list(self._streams.values()):
            stream.end(reason)
        self._turns.clear()
        self._may_write.set()
        self._news.set()

    async def _messages(self) -> AsyncIterator[pb.Fragments]:
        if not self.channel.heard_at:
            # If a refusal crossed a write, gRPC would report an internal error instead.
            await self._may_write.wait()
        while await self._news.wait():
            if _process.is_forked():
                # Even the end of the messages would be written to the parent's connection.
                await asyncio.Future()
            if not self._turns:
                return
            message, total = pb.Fragments(), 0
            while self._turns and total < _MESSAGE_BYTES:
                stream, _ = self._turns.popitem(last=False)
                size, has_more = stream.fill(message)
                total += size + _FRAMING_BYTES
                if has_more:
                    self._turns[stream] = None
            if not self._turns:
                self._news.clear()
            yield message

    async def _read(self) -> errors.Error | None:
        try:
            call = self.channel.converse("Multiplex", pb.Fragments, pb.Responses, self._messages())
        except errors.Unavailable as revoked_meanwhile:
            return revoked_meanwhile
        was_answered, began = False, now()
        try:
            await call.initial_metadata()
            if not call.done():
                self._may_write.set()
                self.channel.asked_at = None
                for taken in self._streams.values():
                    taken.heard_at = now()
            async for batch in call:
                was_answered = True
                self.channel.hear()
                for response in batch.responses:
                    if stream := self._streams.get(response.stream):
                        stream.receive(response)
        except grpc.aio.AioRpcError as error:
            self.is_sealed = True
            was_silent = not self._may_write.is_set() and now() > began + _DIAL_SECONDS
            reason = await self.channel.explain(error, 0 if was_answered else math.inf)
            if was_silent and isinstance(reason, errors.Unavailable) and reason.transient:
                self.channel.silent = True
                return Stuck(str(reason))
            return reason
        except asyncio.CancelledError:
            # Not raised again: its traceback would keep the call, and so gRPC, alive.
            call.cancel()
        return None
