"""One gRPC stream for many transactions. Each of its messages costs several turns at the GIL, so they share those.

Invariant: a stream carries under 1 MiB, which is all that a proxy may allow, for as long as another can be had at its
gateway to go on in.

Invariant: an echo leaves in the round of the event loop that brought its ping. It waits for no request and no move.

Invariant: its last message gives up all its transactions, once their leases count as lost. A gateway keeps the locks of
a stream that only breaks.
"""

import asyncio
import collections
import functools
import itertools
import math
from typing import TYPE_CHECKING

from leasehold import errors
from leasehold._mailbox import Mailbox
from leasehold._stream import Stream, Stuck, now
from leasehold._successor import NAME_HEADER, Search
from leasehold._wire import Call, Farewell
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_MESSAGE_BYTES = 30 << 10
"""One fragment can take a message past this."""
_FRAMING_BYTES = 20
_DIAL_SECONDS = 2.0
"""A dial that fails later than this was not refused. gRPC gives one up after 20 s, whatever the client's timeout."""
_SEAL_BYTES, _MOVE_BYTES = 256 << 10, 900 << 10


class Multiplex:
    def __init__(self, channel: "Channel") -> None:
        self.channel, self.loop, self._mailbox = channel, asyncio.get_running_loop(), Mailbox.here()
        self.is_sealed = False
        """It takes no more streams, and ends with its last."""
        self.farewell = Farewell(pb.Fragments(cancel=True))
        self._streams: dict[int, Stream] = {}
        self._numbers = itertools.count(1)
        self._turns = collections.OrderedDict[Stream, None]()
        self._echoes: dict[Stream, int] = {}
        self._call: Call[pb.Responses] | None = None
        self._next: Call[pb.Responses] | None = None
        """It is not written before the gateway has ended the other: data that waits unread can block a proxy."""
        self._name: str | None = None
        self._carried, self._unwritten = 0.0, 0
        self._is_due = self._was_answered = False
        self._waits = True
        """For the gateway to take it."""
        self._search: Search | None = None
        self.reader = asyncio.create_task(self._read())
        self.reader.add_done_callback(self._break)

    def open(self, member: int, lease_ms: int) -> Stream:
        stream = Stream(self, next(self._numbers), member, lease_ms)
        self._streams[stream.number] = self.channel.session.members[member] = stream
        return stream

    def remove(self, stream: Stream) -> None:
        del self._streams[stream.number], self.channel.session.members[stream.member]
        self._echoes.pop(stream, None)
        if self.is_sealed:
            self.seal()

    def seal(self) -> None:
        self.is_sealed = True
        if not self._streams:
            self.reader.cancel()

    def give_turn(self, stream: Stream) -> None:
        self._turns[stream] = None
        if not (self._unwritten or self._is_due):
            self._is_due = True
            self.loop.call_soon(self._write)

    def echo(self, stream: Stream, ping: int) -> None:
        self._echoes[stream] = ping

    def _break(self, reader: asyncio.Task[errors.Error | None]) -> None:
        self.is_sealed, reason = True, (not reader.cancelled() and reader.result()) or self.channel.closed()
        if self._search:
            self._search.cancel()
        for call in filter(None, (self._call, self._next)):
            call.cancel()
        self._call = self._next = None
        for stream in list(self._streams.values()):
            stream.end(reason)
        self._turns.clear()

    def _use(self, call: Call[pb.Responses]) -> None:
        self._call, self._next, self._unwritten = call, None, 0
        call.on_written, call.on_ended = self._note_written, self._go_on
        call.listen(self._receive)
        self._mailbox.afterwards(self._write)

    def _note_written(self) -> None:
        self._unwritten -= 1
        self._mailbox.afterwards(self._write)

    def _write(self) -> None:
        self._is_due = False
        if self._call is None or self._next or self._waits:
            return
        if self._carried > _MOVE_BYTES and self._name is not None and not self._search:
            self._search = Search(self.channel, self._name, self._end_search)
        while self._echoes or self._has_data():
            message, total, has_data = pb.Fragments(), 0, self._has_data()
            while self._echoes and total < _MESSAGE_BYTES:
                stream, ping = self._echoes.popitem()
                stream.note_departure()
                message.pongs[stream.number] = ping
                total += _FRAMING_BYTES
            while has_data and self._turns and total < _MESSAGE_BYTES:
                stream, _ = self._turns.popitem(last=False)
                size, has_more = stream.fill(message)
                total += size + _FRAMING_BYTES
                if has_more:
                    self._turns[stream] = None
            if not self._carried:
                self._call.part_with(self.farewell)
            self._call.write(message)
            self._unwritten += 1
            self._carried += total
        if self._carried > _SEAL_BYTES:
            self.seal()

    def _has_data(self) -> bool:
        """That may leave now. Only one message of it is ever in front of an echo."""
        return bool(self._turns) and not self._unwritten and self._carried <= _MOVE_BYTES

    def _end_search(self, found: Call[pb.Responses] | None) -> None:
        self._mailbox.afterwards(functools.partial(self._move, found))

    def _move(self, successor: Call[pb.Responses] | None) -> None:
        """Without one, it stays in the stream that it has for good."""
        self._write()
        if successor and self._call:
            successor.read_ahead()
            successor.part_with(self.farewell)
            self._call.write(pb.Fragments(next=successor.headers[NAME_HEADER]), is_last=True)
        self._next, self._search, self._carried = successor, None, 0 if successor else -math.inf
        self._write()

    def _go_on(self) -> None:
        if self._call and self._call.is_whole and self._next:
            self._use(self._next)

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
            self.channel.asked_at, self._name = None, first.headers.get(NAME_HEADER, "")
            for taken in self._streams.values():
                taken.heard_at = now()
            self._waits = False
            self._mailbox.afterwards(self._write)

        try:
            first = call = self.channel.converse("Multiplex", pb.Responses)
        except errors.Unavailable as revoked_meanwhile:
            return revoked_meanwhile
        first.on_taken, began = note_taken, now()
        # If a refusal crossed a write, gRPC would report an internal error instead.
        waits = self._waits = not self.channel.heard_at
        self._use(first)
        await first.ended()
        while self._call and self._call is not call:
            await (call := self._call).ended()
        if call.error is None:
            return None
        self.is_sealed = True
        was_silent = waits and not first.is_taken and now() > began + _DIAL_SECONDS
        reason = await self.channel.explain(call.error, 0 if self._was_answered else math.inf)
        if was_silent and isinstance(reason, errors.Unavailable) and reason.transient:
            self.channel.silent = True
            return Stuck(str(reason))
        return reason
