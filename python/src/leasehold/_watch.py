"""The feed of commits.

Invariant: a broken stream is opened again with the `resume` of the last message that was taken in.
"""

import asyncio
import collections
import contextlib
import dataclasses
import math
from typing import Self

import grpc

from leasehold import _process, errors
from leasehold._bookmark import Bookmark
from leasehold._channel import Channel, WatchCall
from leasehold._gateways import MAY_BE_THE_GATEWAYS, Gateways
from leasehold._stream import now
from leasehold._values import Row
from leasehold.v1 import gateway_pb2 as pb

_BATCH_SECONDS = 0.5
_MESSAGE_BYTES = 16 << 10
"""gRPC shows only whole messages, so one must arrive within the timeout even on a slow link."""


@dataclasses.dataclass(frozen=True)
class Committed:
    """One transaction, with its writes to the watched range in key order. A value of `None` is a deletion."""

    commit_ts: int
    cursor: str
    """Goes on right after this transaction."""
    writes: list[Row]


class Watch:
    """Iterates over commits, whole and in timestamp order, and moves to another gateway if one fails.

    After a transient error it can be used again, and misses nothing.
    """

    def __init__(self, gateways: Gateways, settings: pb.Subscription) -> None:
        settings.timeout_ms, settings.gateways = math.ceil(1000 * gateways.timeout), len(gateways)
        self._gateways, self._bookmark = gateways, Bookmark(gateways, settings)
        self._manual_ack = settings.manual_ack
        gateways.watches.add(self)
        self._loop, self._turn = asyncio.get_running_loop(), asyncio.Lock()
        self._open: tuple[Channel, WatchCall] | None = None
        self._reading: asyncio.Task[pb.Commits | errors.Error] | None = None
        """It outlives a wait that is cancelled, which would otherwise end the stream."""
        self._keeper: asyncio.Task[errors.Error] | None = None
        self._partial: list[Row] = []
        self._value_parts: list[bytes] = []
        self._ready: collections.deque[Committed] = collections.deque()
        self._before_ready = self._after_ready = ""
        self._given = ""
        """The cursor of the last commit that has been returned, until the application asks for more."""
        self._refusals = 0
        """How many gateways in a row have refused it for good, with no progress between."""

    def __del__(self) -> None:
        self._bookmark.is_closed = True
        if not _process.is_forked():
            # A loop that is closed has ended its streams.
            with contextlib.suppress(RuntimeError):
                for running in filter(None, [self._open and self._open[1], self._keeper]):
                    self._loop.call_soon_threadsafe(running.cancel)
                self._loop.call_soon_threadsafe(self._bookmark.flush_later)

    @property
    def cursor(self) -> str:
        """Goes on after all that has been returned. It also moves while nothing commits."""
        return self._before_ready if self._ready else self._after_ready

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Committed:
        self._note_handled()
        while not self._ready:
            await self._fill()
        return self._pop()

    async def next_batch(self) -> list[Committed]:
        """The commits that are at hand, or none after about half a second without one."""
        await self._fill_batch()
        return self._pop_all()

    async def acknowledge(self, cursor: str | None = None) -> None:
        """Moves the watch's name past `cursor`, or past all that has been returned."""
        if not self._bookmark.name:
            raise errors.Invalid("only a watch with a name can acknowledge")
        cursor = cursor or self.cursor
        self._gateways.enter()
        # After a repair a name takes no acknowledgement until a stream has said where it is. The stream may have broken
        # unnoticed, and the application need not read on before it tries again.
        try:
            if self._open is None and self._is_idle():
                async with self._turn:
                    await self._receive()
            await self._bookmark.advance(cursor)
        except errors.Unavailable:
            if self._is_idle():
                self._drop()
            raise

    def _is_idle(self) -> bool:
        return not self._bookmark.is_closed and not self._turn.locked()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._bookmark.is_closed = True
        try:
            await self._bookmark.flush()
        finally:
            self._stop()

    def _move_to(self, loop: asyncio.AbstractEventLoop) -> None:
        """Its last loop has closed, so it opens another stream."""
        self._stop()
        self._loop, self._turn = loop, asyncio.Lock()

    def _stop(self) -> None:
        # A loop that is closed has ended its tasks.
        with contextlib.suppress(RuntimeError):
            if self._keeper:
                self._keeper.cancel()
        self._keeper = None
        self._drop()

    def _note_handled(self) -> None:
        """To ask for more is to be done with what came before, unless that waits to be acknowledged by hand."""
        if self._given and not self._manual_ack and not self._bookmark.is_closed:
            self._bookmark.note(self._given)
            self._given = ""

    def _pop(self) -> Committed:
        self._before_ready = self._given = self._ready[0].cursor
        return self._ready.popleft()

    def _pop_all(self) -> list[Committed]:
        return [self._pop() for _ in range(len(self._ready))]

    async def _fill_batch(self) -> None:
        """A large commit takes many messages."""
        deadline = now() + _BATCH_SECONDS
        await self._fill()
        while (self._partial or self._value_parts) and not self._ready and now() < deadline:
            await self._fill()

    async def _fill(self) -> None:
        """Takes in one message, unless commits are at hand."""
        self._gateways.enter()
        async with self._turn:
            self._note_handled()
            if self._keeper and self._keeper.done():
                keeper, self._keeper = self._keeper, None
                if not keeper.cancelled():
                    raise keeper.result()
            if not self._ready:
                await self._receive()

    async def _receive(self) -> None:
        """Tries each gateway in turn until the timeout."""
        self._check_open()
        feeds, deadline, failures = self._gateways.feeds(), math.inf, 0
        while True:
            channel, message = self._open[0] if self._open else await feeds.with_room(), pb.Commits()
            self._check_open()
            try:
                if not self._open and not await self._subscribe(channel):
                    continue
                message = await self._read()
                self._bookmark.resume = message.resume or self._bookmark.resume
                if message.again:
                    self._drop()
                    continue
                if message.HasField("ended"):
                    raise errors._from_message(message.ended)
                self._take(message)
            except errors.Error as error:
                self._drop()
                if not error.transient and not isinstance(error, MAY_BE_THE_GATEWAYS):
                    raise
                self._gateways.feed_failed(channel, error)
                deadline, failures = min(deadline, now() + feeds.timeout), failures + 1
                self._refusals = 0 if error.transient else self._refusals + 1
                if max(self._refusals, failures if now() >= deadline else 0) >= len(feeds):
                    raise
            if message.HasField("stalled"):
                raise errors.Unavailable(f"gateway {channel.endpoint.address}: {message.stalled.message}")
            if self._open:
                return
            await asyncio.sleep(0.05)

    def _check_open(self) -> None:
        if self._bookmark.is_closed:
            raise errors.Invalid("the watch is closed")

    @property
    def _patience(self) -> float:
        return max(self._gateways.timeout, 1)

    async def _subscribe(self, channel: Channel) -> bool:
        """It does not if others have filled the connection while its certificate was checked."""
        if channel.must_check():
            await channel.check(self._patience)
            self._check_open()
            if channel.is_full:
                return False
        self._open = (channel, channel.watch(self._bookmark.subscription()))
        return True

    async def _read(self) -> pb.Commits:
        assert self._open
        if self._reading is None:
            patience = self._patience
            self._reading = asyncio.create_task(_read(*self._open, patience, 0 if self._after_ready else patience))
        await asyncio.wait([reading := self._reading])
        self._check_open()
        if reading is not self._reading:
            raise errors.Unavailable("the stream was closed")
        self._reading = None
        if isinstance(message := reading.result(), errors.Error):
            raise message
        return message

    def _take(self, message: pb.Commits) -> None:
        self._keeper = self._keeper or asyncio.create_task(self._bookmark.keep_advancing())
        if message.cursor != self._after_ready:
            self._refusals = 0
        self._before_ready, self._after_ready = self.cursor, message.cursor
        for commit in message.commits:
            rows = [(row.key, row.value if row.HasField("value") else None) for row in commit.writes]
            unfinished = [rows.pop()[1] or b""] if commit.more_of_value else []
            if rows and self._value_parts:
                rows[0] = rows[0][0], b"".join([*self._value_parts, rows[0][1] or b""])
                self._value_parts = []
            self._value_parts += unfinished
            self._partial += rows
            if not commit.more:
                self._ready.append(Committed(commit.commit_ts, commit.cursor, self._partial))
                self._partial = []

    def _drop(self) -> None:
        if self._open:
            # On a loop that is closed, gRPC cancels the call and then fails to wake its reader.
            with contextlib.suppress(RuntimeError):
                self._open[1].cancel()
        self._open, self._reading, self._partial, self._value_parts = None, None, [], []


async def _read(channel: Channel, call: WatchCall, patience: float, to_diagnose: float) -> pb.Commits | errors.Error:
    # gRPC also raises this for a call that was cancelled, or whose channel was closed.
    with contextlib.suppress(asyncio.CancelledError):
        try:
            async with asyncio.timeout(patience):
                if isinstance(message := await call.read(), pb.Commits):
                    channel.hear()
                    return message
        except grpc.aio.AioRpcError as error:
            return await channel.explain(error, to_diagnose)
        except TimeoutError:
            # That would end its other watches.
            channel.silent |= now() >= channel.heard_at + patience
    return errors.Unavailable(f"the stream from gateway {channel.endpoint.address} has stopped")


def subscription_of(
    range_: pb.Scan, since: str | int | None, part: int, parts: int, name: str | None, keep: float | None
) -> pb.Subscription:
    if name == "":
        raise errors.Invalid("a consumer's name cannot be empty")
    if keep is not None and not 0 < keep < 2**32:
        raise errors.Invalid("keep must be a number of seconds above zero")
    if not 0 <= part < parts:
        raise errors.Invalid(f"there is no part {part} of {parts}: they count from zero")
    end = range_.end if range_.HasField("end") else None
    settings = pb.Subscription(start=range_.start, end=end, part=part, parts=parts, name=name)
    settings.keep_ms, settings.message_bytes = math.ceil(1000 * (keep or 0)), _MESSAGE_BYTES
    # A timestamp from the command's JSON is a string of digits, which no cursor is.
    if isinstance(since, str) and not since.isdecimal():
        settings.cursor = since
    elif since is not None:
        settings.after = int(since)
    return settings
