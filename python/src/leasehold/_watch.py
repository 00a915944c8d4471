"""The feed of commits.

Invariant: a broken stream is opened again right after the last commit that arrived whole.

Invariant: no acknowledgement is past a commit that the application has yet to be given, or to acknowledge by hand.
"""

import asyncio
import collections
import contextlib
import dataclasses
import math
import secrets
import weakref
from typing import Self

import grpc

from leasehold import _process, errors
from leasehold._bookmark import Bookmark
from leasehold._channel import Channel, WatchCall
from leasehold._gateways import MAY_BE_THE_GATEWAYS, Gateways
from leasehold._stream import now
from leasehold._values import Row
from leasehold.v1 import gateway_pb2 as pb

_ACKNOWLEDGE_COMMITS_SECONDS = 0.25
_ACKNOWLEDGE_QUIET_SECONDS = 2.0
_BATCH_SECONDS = 0.5
_KEEPER_PATIENCE_SECONDS = 3.0
_MOST_STALE_CALLS = 100
_ALWAYS_STALE = "other watches keep opening under this name"
_SUPERSEDED = "the watch is closed, and another has opened under its name, so it can no longer acknowledge"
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

    def __init__(self, gateways: Gateways, request: pb.WatchRequest, manual_ack: bool) -> None:
        self._gateways, self._request = gateways, request
        gateways.watches.add(self)
        self._loop = asyncio.get_running_loop()
        self._open: tuple[Channel, WatchCall] | None = None
        self._reading: asyncio.Task[pb.Commits | errors.Error] | None = None
        """It outlives a wait that is cancelled, which would otherwise end the stream."""
        self._partial: list[Row] = []
        self._value_parts: list[bytes] = []
        self._ready: collections.deque[Committed] = collections.deque()
        self._before_ready = ""
        self._turn = asyncio.Lock()
        self._closed = False
        self._stalls = 0
        """How many gateways have reported no progress, or been of no use, since there last was some."""
        self._silences = 0
        """How many streams have fallen silent since then."""
        self._met_slow_link = False
        """One of those gateways was still getting data from the nodes."""
        self._stalled_for = 0
        """How many timeouts the stream's stall has lasted."""
        self._stay = 0
        """How many of those to wait out on a slow link before it moves. This grows while no gateway does better, since
        each move begins anew."""
        self._last_commit = ""
        """Nothing has been returned between this and `cursor`."""
        self._has_given = False
        """A commit, since the application last asked for more."""
        self._manual_ack = manual_ack
        self._owes_ack = manual_ack and request.WhichOneof("from") is not None
        """The application may have had commits that it has yet to acknowledge by hand."""
        self._handled = ""
        """The last cursor that was acknowledged, or else where the watch began."""
        self._id = None if request.name else secrets.randbits(64)
        self._keeper: asyncio.Task[None] | None = None
        self._acknowledging: asyncio.Task[errors.Error | None] | None = None
        self._acknowledged = (now(), "")
        """When that last began, and the last commit by then."""
        self._bookmark = Bookmark(gateways, request)

    def __del__(self) -> None:
        if not _process.is_forked():
            # A loop that is closed has ended its streams.
            with contextlib.suppress(RuntimeError):
                for running in filter(None, [self._open and self._open[1], self._keeper]):
                    self._loop.call_soon_threadsafe(running.cancel)
                self._loop.call_soon_threadsafe(self._bookmark.flush_later)

    @property
    def cursor(self) -> str:
        """Goes on after all that has been returned. It also moves while nothing commits."""
        return self._before_ready if self._ready else self._request.cursor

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
        if not self._request.name:
            raise errors.Invalid("only a watch with a name can acknowledge")
        if not cursor or cursor in (self._last_commit, self.cursor):
            self._owes_ack = False
        request = self._acknowledgement(cursor or self.cursor, cursor or self._last_commit)
        # After a repair a name takes no acknowledgement until a stream has said where it is. The stream may have broken
        # unnoticed, and the application need not read on before it tries again.
        try:
            if self._open is None and self._is_idle():
                await self._reopen()
            for _ in range(_MOST_STALE_CALLS):
                request.watch.heard = self._request.heard
                if await self._bookmark.send(request):
                    return
                if self._closed:
                    raise errors.Invalid(_SUPERSEDED)
            raise errors.Unavailable(_ALWAYS_STALE)
        except errors.Unavailable:
            if self._is_idle():
                self._drop()
            raise

    async def _reopen(self) -> None:
        self._gateways.enter()
        async with self._turn:
            channel = self._gateways.current()
            try:
                await self._connect(channel, self._handled)
            except MAY_BE_THE_GATEWAYS as error:
                self._gateways.failed(channel, error)
                raise

    def _is_idle(self) -> bool:
        return not self._closed and not self._turn.locked()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._closed = self._bookmark.is_closed = True
        try:
            await self._bookmark.flush()
        finally:
            self._stop()

    def _move_to(self, loop: asyncio.AbstractEventLoop) -> None:
        """Its last loop has closed, so it opens another stream."""
        self._stop()
        self._loop, self._turn = loop, asyncio.Lock()

    def _stop(self) -> None:
        for task in filter(None, [self._acknowledging, self._keeper]):
            # A loop that is closed has ended its tasks.
            with contextlib.suppress(RuntimeError):
                task.cancel()
        self._acknowledging = self._keeper = None
        self._drop()

    def _note_handled(self) -> None:
        """To ask for more is to be done with what came before, unless that waits to be acknowledged by hand."""
        if self._has_given and self._request.name and not self._manual_ack and not self._closed:
            self._has_given = False
            self._bookmark.note(self._last_commit)

    def _pop(self) -> Committed:
        self._has_given = True
        self._owes_ack = self._manual_ack
        self._before_ready = self._last_commit = self._ready[0].cursor
        return self._ready.popleft()

    def _pop_all(self) -> list[Committed]:
        return [self._pop() for _ in range(len(self._ready))]

    def _acknowledgement(self, cursor: str, last_commit: str) -> pb.AcknowledgeRequest:
        request = pb.AcknowledgeRequest(watch=self._request, last_commit=last_commit, id=self._id)
        request.watch.cursor = self._handled = cursor
        return request

    def _acknowledge_if_due(self) -> None:
        self._note_handled()
        if self._acknowledging is not None:
            if not self._acknowledging.done():
                return
            last, self._acknowledging = self._acknowledging, None
            if not last.cancelled() and (refusal := last.result()):
                raise refusal
        began, last_commit = self._acknowledged
        pause = _ACKNOWLEDGE_QUIET_SECONDS if last_commit == self._last_commit else _ACKNOWLEDGE_COMMITS_SECONDS
        if self._request.name and self._last_commit and not self._owes_ack and now() >= began + pause:
            self._acknowledged = (now(), self._last_commit)
            request = self._acknowledgement(self.cursor, self._last_commit)
            self._acknowledging = asyncio.create_task(self._bookmark.report(request))

    async def _fill_batch(self) -> None:
        """A large commit takes many messages."""
        deadline = now() + _BATCH_SECONDS
        await self._fill()
        while (self._partial or self._value_parts) and not self._ready and now() < deadline:
            await self._fill()

    async def _fill(self) -> None:
        """Takes in one message, unless commits are at hand. Tries each gateway in turn until the timeout."""
        self._gateways.enter()
        async with self._turn:
            if not self._closed:
                self._acknowledge_if_due()
            deadline = stall = None
            while not self._ready:
                if self._closed:
                    raise errors.Invalid("the watch is closed")
                channel = self._open[0] if self._open else self._gateways.current()
                try:
                    stall = self._take(channel, message := await self._receive(channel))
                    is_slow = message.stall.silent_ms / 1000 < self._gateways.timeout
                    if stall is None or (is_slow and self._stalled_for <= self._stay) or len(self._gateways) == 1:
                        break
                    self._stalls += 1
                    self._met_slow_link |= is_slow
                    raise stall
                except errors.Error as error:
                    self._drop()
                    is_lasting = not error.transient
                    if isinstance(error, MAY_BE_THE_GATEWAYS) or not is_lasting:
                        self._gateways.failed(channel, error)
                    if is_lasting and not isinstance(error, MAY_BE_THE_GATEWAYS):
                        raise
                    # A gateway that is set up wrongly is no reason to stop waiting for another that restarts.
                    self._stalls += is_lasting and (self._stalls > 0 or not error.transient)
                    self._silences += channel.silent
                    deadline = deadline or now() + self._gateways.timeout
                    if now() >= deadline or max(self._stalls, self._silences - 1) >= len(self._gateways):
                        self._stay = 2 * self._stay + 1 if self._met_slow_link else self._stay
                        self._stalls, self._silences, self._met_slow_link = 0, 0, False
                        raise
                await asyncio.sleep(0.05)
            if stall is not None:
                raise stall

    async def _connect(self, channel: Channel, acknowledged: str) -> tuple[Channel, WatchCall]:
        await channel.check(max(self._gateways.timeout, 1))
        if self._closed:
            raise errors.Invalid("the watch is closed")
        self._request.patient, self._stalled_for = len(self._gateways) == 1, 0
        self._request.acknowledged = acknowledged
        self._open = (channel, channel.watch(self._request))
        return self._open

    async def _receive(self, channel: Channel) -> pb.Commits:
        for _ in range(_MOST_STALE_CALLS):
            message = await self._receive_any(channel)
            self._request.heard = max(self._request.heard, message.heard)
            if not message.stale:
                return message
            self._drop()
        raise errors.Unavailable(_ALWAYS_STALE)

    async def _receive_any(self, channel: Channel) -> pb.Commits:
        patience = max(self._gateways.timeout, 1)
        stream = self._open or await self._connect(channel, self._handled if self._owes_ack else "")
        if self._reading is None:
            self._reading = asyncio.create_task(_read(*stream, patience, 0 if self._request.cursor else patience))
        await asyncio.wait([reading := self._reading])
        if reading is not self._reading:
            raise errors.Unavailable("the stream was closed")
        self._reading = None
        if isinstance(message := reading.result(), errors.Error):
            raise message
        return message

    def _take(self, channel: Channel, message: pb.Commits) -> errors.Error | None:
        """Gives an error each time that a stall has lasted another timeout."""
        if message.HasField("ended"):
            error = errors._from_message(message.ended)
            # The caller counts those that last.
            self._stalls += error.transient
            raise error
        before, self._stalled_for = self._stalled_for, int(message.stall.waited_ms / 1000 / self._gateways.timeout)
        if message.cursor != self._request.cursor:
            self._stalls, self._silences, self._met_slow_link = 0, 0, False
            self._stay = min(self._stay, 2 * before)
        if self._id is not None and self._keeper is None:
            self._keeper = asyncio.create_task(_keep_history(weakref.ref(self)))
        if message.commits or not self._last_commit:
            self._request.quiet_since = "" if message.commits else message.cursor
        self._last_commit = self._last_commit or message.cursor
        self._handled = self._handled or message.cursor
        self._before_ready = self._request.cursor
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
        self._request.cursor = message.cursor
        if self._stalled_for > before and not self._ready:
            return errors.Unavailable(f"gateway {channel.endpoint.address}: {message.stall.why}")
        return None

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
                    return message
        except grpc.aio.AioRpcError as error:
            return await channel.explain(error, to_diagnose)
        except TimeoutError:
            channel.silent = True
    return errors.Unavailable(f"the stream from gateway {channel.endpoint.address} has stopped")


async def _keep_history(of: weakref.ref[Watch]) -> None:
    """For a watch without a name, however long the application takes. Its gateway knows only what it has sent."""
    while (watch := of()) and not _process.is_forked():
        gateways, request = watch._gateways, watch._acknowledgement(watch.cursor, "")
        del watch
        try:
            pause = (await gateways.acknowledge(request, _KEEPER_PATIENCE_SECONDS)).again_ms / 1000
        except errors.Error as error:
            # If the history has gone, the feed says so.
            pause = _ACKNOWLEDGE_COMMITS_SECONDS if error.transient else _ACKNOWLEDGE_QUIET_SECONDS
        await asyncio.sleep(max(pause, _ACKNOWLEDGE_COMMITS_SECONDS))


def request_of(
    range_: pb.Scan, since: str | int | None, part: int, parts: int, name: str | None, keep: float | None
) -> pb.WatchRequest:
    if name == "":
        raise errors.Invalid("a consumer's name cannot be empty")
    if keep is not None and not 0 < keep < 2**32:
        raise errors.Invalid("keep must be a number of seconds above zero")
    if not 0 <= part < parts:
        raise errors.Invalid(f"there is no part {part} of {parts}: they count from zero")
    end = range_.end if range_.HasField("end") else None
    request = pb.WatchRequest(
        start=range_.start, end=end, part=part, parts=parts, name=name, message_bytes=_MESSAGE_BYTES, heard=0
    )
    request.keep_ms = math.ceil(1000 * (keep or 0))
    # A timestamp from the command's JSON is a string of digits, which no cursor is.
    if isinstance(since, str) and not since.isdecimal():
        request.cursor = since
    elif since is not None:
        request.after = int(since)
    return request
