"""Reduces the package to the small profile of docs/protocol.md: one `Transact` stream for each transaction.

It shows that the conformance suite asks for no more than that, and what `Multiplex` gains (journal/small-profile.md).
"""

import asyncio
import math
from typing import Any

from leasehold._channel import Channel
from leasehold._session import Session
from leasehold._stream import Stream, now
from leasehold.v1 import gateway_pb2 as pb


class Transact:
    """Stands in for a `Multiplex` that has one stream."""

    def __init__(self, channel: Channel, member: int, lease_ms: int) -> None:
        self.channel, self.loop = channel, asyncio.get_running_loop()
        self.stream = Stream(self, 0, member, lease_ms)  # type: ignore[arg-type]
        self._pong = 0
        self._call = channel.converse("Transact", pb.Response)
        self._call.on_taken, self._call.on_written = self._note_taken, self._allow_write
        self._call.listen(self._receive)
        self._may_write = self._is_taken = bool(channel.heard_at)
        self.reader = asyncio.create_task(self._read())
        self.reader.add_done_callback(lambda _: self.stream.end(channel.closed()))

    def echo(self, stream: Stream, ping: int) -> None:
        self._pong = ping
        # grpcio drops what it has not read once a write fails, so an `ended` behind this ping is read first.
        self.loop.call_later(0.1, self.give_turn, stream)

    def give_turn(self, stream: Stream) -> None:
        if self._may_write and (self._pong or stream._outbox):
            request = pb.Request(pong=self._pong) if self._pong else pb.Request.FromString(stream._outbox.popleft())
            if request.HasField("options"):
                request.options.ClearField("member")
            self._may_write, self._pong = False, 0
            stream.note_departure()
            self._call.write(request)

    def remove(self, stream: Stream) -> None:
        self._call.cancel()

    def _allow_write(self) -> None:
        self._may_write = True
        self.give_turn(self.stream)

    def _note_taken(self) -> None:
        self.stream.heard_at = self.channel.hear()
        if not self._is_taken:
            self._allow_write()

    def _receive(self, response: pb.Response) -> None:
        self.channel.hear()
        if self.stream._end is None:
            self.stream.receive(response)

    async def _read(self) -> None:
        await self._call.ended()
        if self._call.error:
            self.stream.end(await self.channel.explain(self._call.error, 0 if self._call.is_taken else math.inf))


def _open(session: Session, lease_ms: int) -> Stream:
    channel = session._own
    channel.asked_at = channel.asked_at or now()
    transact = Transact(channel, 0, lease_ms)
    session._keep(transact.reader)
    return transact.stream


def reduce() -> None:
    session: Any = Session
    session.open = _open
