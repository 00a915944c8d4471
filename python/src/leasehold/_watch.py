"""The feed of commits.

Invariant: a broken stream is opened again right after the last commit that arrived whole.
"""

import asyncio
import collections
import contextlib
import dataclasses
import math
from typing import Self

import grpc

from leasehold import _process, errors
from leasehold._channel import Channel, WatchCall
from leasehold._gateways import Gateways
from leasehold._stream import now
from leasehold._values import Row
from leasehold.v1 import gateway_pb2 as pb

_ACKNOWLEDGE_COMMITS_SECONDS = 0.25
_ACKNOWLEDGE_QUIET_SECONDS = 2.0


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
        self._partial: list[Row] = []
        self._ready: collections.deque[Committed] = collections.deque()
        self._before_ready = ""
        self._turn = asyncio.Lock()
        self._closed = False
        self._stalls = 0
        """How many gateways have reported no progress since there last was some."""
        self._last_commit = ""
        """Nothing has been returned between this and `cursor`."""
        self._acknowledges = bool(request.name) and not manual_ack
        self._acknowledging: asyncio.Task[None] | None = None
        self._acknowledged = (now(), "")
        """When that last began, and the last commit by then."""

    def __del__(self) -> None:
        if self._open and not _process.is_forked():
            # A loop that is closed has ended its streams.
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._open[1].cancel)

    @property
    def cursor(self) -> str:
        """Goes on after all that has been returned. It also moves while nothing commits."""
        return self._before_ready if self._ready else self._request.cursor

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Committed:
        while not self._ready:
            await self._fill()
        return self._pop()

    async def next_batch(self) -> list[Committed]:
        """The commits that are at hand, or none after about half a second without one."""
        await self._fill()
        return self._pop_all()

    async def acknowledge(self, cursor: str | None = None) -> None:
        """Moves the watch's name past `cursor`, or past all that has been returned."""
        self._gateways.enter()
        await self._tell(self._acknowledgement(cursor or self.cursor, cursor or self._last_commit))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._closed = True
        if self._acknowledging:
            await asyncio.wait([self._acknowledging], timeout=_ACKNOWLEDGE_COMMITS_SECONDS)
            self._acknowledging.cancel()
        self._drop()

    def _pop(self) -> Committed:
        self._before_ready = self._last_commit = self._ready[0].cursor
        return self._ready.popleft()

    def _pop_all(self) -> list[Committed]:
        return [self._pop() for _ in range(len(self._ready))]

    def _acknowledgement(self, cursor: str, last_commit: str) -> pb.AcknowledgeRequest:
        request = pb.AcknowledgeRequest(watch=self._request, last_commit=last_commit)
        request.watch.cursor = cursor
        return request

    async def _tell(self, request: pb.AcknowledgeRequest) -> None:
        channel = self._open[0] if self._open else self._gateways.current()
        await channel.acknowledge(request, self._gateways.timeout)

    def _acknowledge_if_due(self) -> None:
        """To ask for more is to be done with what came before. A failure is made up for by the next time."""

        async def tell(request: pb.AcknowledgeRequest) -> None:
            with contextlib.suppress(errors.Error):
                await self._tell(request)

        began, last_commit = self._acknowledged
        pause = _ACKNOWLEDGE_QUIET_SECONDS if last_commit == self._last_commit else _ACKNOWLEDGE_COMMITS_SECONDS
        is_idle = self._acknowledging is None or self._acknowledging.done()
        if self._acknowledges and self._last_commit and is_idle and now() >= began + pause:
            self._acknowledged = (now(), self._last_commit)
            self._acknowledging = asyncio.create_task(tell(self._acknowledgement(self.cursor, self._last_commit)))

    async def _fill(self) -> None:
        """Takes in one message, unless commits are at hand. Tries each gateway in turn until the timeout."""
        self._gateways.enter()
        async with self._turn:
            self._acknowledge_if_due()
            deadline = None
            while not self._ready:
                if self._closed:
                    raise errors.Invalid("the watch is closed")
                channel = self._open[0] if self._open else self._gateways.current()
                try:
                    return self._take(channel, await self._receive(channel))
                except BaseException as error:
                    self._drop()
                    if not isinstance(error, errors.Error) or not error.transient:
                        raise
                    self._gateways.failed(channel)
                    deadline = deadline or now() + self._gateways.timeout
                    if now() >= deadline or self._stalls >= len(self._gateways):
                        self._stalls = 0
                        raise
                await asyncio.sleep(0.05)

    async def _receive(self, channel: Channel) -> pb.Commits:
        self._open = self._open or (channel, channel.watch(self._request))
        try:
            async with asyncio.timeout(max(self._gateways.timeout, 1)):
                if isinstance(message := await self._open[1].read(), pb.Commits):
                    return message
        except grpc.aio.AioRpcError as error:
            raise await channel.explain(error, 0 if self._request.cursor else 1) from None
        except TimeoutError:
            channel.silent = True
        except asyncio.CancelledError:
            # gRPC also raises this for a call whose channel was closed.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
        raise errors.Unavailable(f"the stream from gateway {channel.endpoint.address} has stopped")

    def _take(self, channel: Channel, message: pb.Commits) -> None:
        if message.HasField("ended"):
            self._stalls += 1
            raise errors._from_message(message.ended)
        if message.stall.waited_ms >= 1000 * self._gateways.timeout:
            self._stalls += 1
            raise errors.Unavailable(f"gateway {channel.endpoint.address}: {message.stall.why}")
        if message.cursor != self._request.cursor:
            self._stalls = 0
        self._last_commit = self._last_commit or message.cursor
        self._before_ready = self._request.cursor
        for commit in message.commits:
            self._partial += [(row.key, row.value if row.HasField("value") else None) for row in commit.writes]
            if not commit.more:
                self._ready.append(Committed(commit.commit_ts, commit.cursor, self._partial))
                self._partial = []
        self._request.cursor = message.cursor

    def _drop(self) -> None:
        if self._open:
            self._open[1].cancel()
        self._open, self._partial = None, []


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
    request = pb.WatchRequest(start=range_.start, end=end, part=part, parts=parts, name=name)
    request.keep_ms = math.ceil(1000 * (keep or 0))
    # A timestamp from the command's JSON is a string of digits, which no cursor is.
    if isinstance(since, str) and not since.isdecimal():
        request.cursor = since
    elif since is not None:
        request.after = int(since)
    return request
