"""One gRPC stream for many transactions. Each of its messages costs several turns at the GIL, so they share those.

Invariant: a stream carries under 1 MiB, which is all that a proxy may allow, for as long as another can be had at its
gateway to go on in.
"""

import asyncio
import collections
import contextlib
import itertools
import math
from typing import TYPE_CHECKING

from leasehold import errors
from leasehold._mailbox import Mailbox
from leasehold._stream import Stream, Stuck, now
from leasehold._wire import Call
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_MESSAGE_BYTES = 30 << 10
"""One fragment can take a message past this."""
_FRAMING_BYTES = 20
_DIAL_SECONDS = 2.0
"""A dial that fails later than this was not refused. gRPC gives one up after 20 s, whatever the client's timeout."""
_SEAL_BYTES, _MOVE_BYTES = 256 << 10, 900 << 10
_MOVE_TRIES, _TRY_SECONDS = 32, 0.25
"""A balancer may give a new stream to any gateway, even a dead one. So a try that is slow gets another beside it."""
_NAME_HEADER = "leasehold-multiplex"


class Multiplex:
    def __init__(self, channel: "Channel") -> None:
        self.channel, self.loop, self._mailbox = channel, asyncio.get_running_loop(), Mailbox.here()
        self.is_sealed = False
        """It takes no more streams, and ends with its last."""
        self._streams: dict[int, Stream] = {}
        self._numbers = itertools.count(1)
        self._turns = collections.OrderedDict[Stream, None]()
        self._call: Call[pb.Responses] | None = None
        self._next: Call[pb.Responses] | None = None
        """It is not written before the gateway has ended the other: data that waits unread can block a proxy."""
        self._name = ""
        self._carried = 0
        self._may_write = self._is_due = self._was_answered = False
        self._moving: asyncio.Task[None] | None = None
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

    def give_turn(self, stream: Stream, is_urgent: bool = False) -> None:
        self._turns[stream] = None
        if is_urgent:
            self._turns.move_to_end(stream, last=False)
        elif self._may_write and not self._is_due:
            self._is_due = True
            self.loop.call_soon(self._write)

    def _break(self, reader: asyncio.Task[errors.Error | None]) -> None:
        self.is_sealed, reason = True, (not reader.cancelled() and reader.result()) or self.channel.closed()
        if self._moving:
            self._moving.cancel()
        for call in filter(None, (self._call, self._next)):
            call.cancel()
        self._call = self._next = None
        for stream in list(self._streams.values()):
            stream.end(reason)
        self._turns.clear()

    def _allow_write(self) -> None:
        self._may_write = True
        self._mailbox.afterwards(self._write)

    def _write(self) -> None:
        self._is_due = False
        if not (self._may_write and self._turns and self._call):
            return
        self._may_write = False
        if self._carried > _MOVE_BYTES:
            self._carried, self._moving = 0, asyncio.create_task(self._move(self._call))
            return
        message, total = pb.Fragments(), 0
        while self._turns and total < _MESSAGE_BYTES:
            stream, _ = self._turns.popitem(last=False)
            size, has_more = stream.fill(message)
            total += size + _FRAMING_BYTES
            if has_more:
                self._turns[stream] = None
        self._call.write(message)
        self._carried += total
        if self._carried > _SEAL_BYTES:
            self.seal()

    async def _move(self, call: Call[pb.Responses]) -> None:
        """Goes on in a new gRPC stream, or else in this one."""
        tries: set[asyncio.Task[Call[pb.Responses] | None]] = set()
        await call.taken()
        try:
            for _ in range(_MOVE_TRIES if self._name else 0):
                tries.add(asyncio.create_task(self._try_successor()))
                done, tries = await asyncio.wait(tries, timeout=_TRY_SECONDS, return_when=asyncio.FIRST_COMPLETED)
                if successor := next(filter(None, (one.result() for one in done)), None):
                    self._next, call.on_written = successor, None
                    return call.write(pb.Fragments(next=successor.headers[_NAME_HEADER]), is_last=True)
        finally:
            for one in tries:
                one.cancel()
        self._allow_write()

    async def _try_successor(self) -> Call[pb.Responses] | None:
        with contextlib.suppress(errors.Unavailable):
            call = self.channel.converse("Multiplex", pb.Responses, {_NAME_HEADER: self._name})
            if await call.taken() and _NAME_HEADER in call.headers:
                return call
        return None

    def _receive(self, batch: pb.Responses) -> None:
        self._was_answered = True
        self.channel.hear()
        for response in batch.responses:
            if stream := self._streams.get(response.stream):
                stream.receive(response)
        # So the echo is of the newest ping, and does not wait for the loop's next round.
        self._mailbox.afterwards(self._write)

    async def _read(self) -> errors.Error | None:
        def note_taken() -> None:
            self.channel.asked_at, self._name = None, first.headers.get(_NAME_HEADER, "")
            for taken in self._streams.values():
                taken.heard_at = now()
            if waits:
                self._allow_write()

        try:
            first = call = self.channel.converse("Multiplex", pb.Responses)
        except errors.Unavailable as revoked_meanwhile:
            return revoked_meanwhile
        first.on_taken, began = note_taken, now()
        # If a refusal crossed a write, gRPC would report an internal error instead.
        waits = not self.channel.heard_at
        while True:
            self._call, self._next, call.on_written = call, None, self._allow_write
            call.listen(self._receive)
            if call is not first or not waits:
                self._allow_write()
            await call.ended()
            if not (call.is_whole and self._next):
                break
            call = self._next
        if call.error is None:
            return None
        self.is_sealed = True
        was_silent = waits and not first.is_taken and now() > began + _DIAL_SECONDS
        reason = await self.channel.explain(call.error, 0 if self._was_answered else math.inf)
        if was_silent and isinstance(reason, errors.Unavailable) and reason.transient:
            self.channel.silent = True
            return Stuck(str(reason))
        return reason
