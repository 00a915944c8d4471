"""The feed of commits.

Invariant: a broken stream is opened again right after the last commit that arrived whole.
"""

import asyncio
import collections
import dataclasses
from typing import Self

import grpc

from leasehold import errors
from leasehold._channel import Channel, WatchCall, now
from leasehold._gateways import Gateways
from leasehold._values import Row
from leasehold.v1 import gateway_pb2 as pb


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

    def __init__(self, gateways: Gateways, request: pb.WatchRequest) -> None:
        self._gateways, self._request = gateways, request
        self._open: tuple[Channel, WatchCall] | None = None
        self._partial: list[Row] = []
        self._ready: collections.deque[Committed] = collections.deque()
        self._before_ready = ""
        self._turn = asyncio.Lock()
        self._closed = False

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

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._closed = True
        self._drop()

    def _pop(self) -> Committed:
        self._before_ready = self._ready[0].cursor
        return self._ready.popleft()

    def _pop_all(self) -> list[Committed]:
        return [self._pop() for _ in range(len(self._ready))]

    async def _fill(self) -> None:
        """Takes in one message, unless commits are at hand. Tries each gateway in turn until the timeout."""
        self._gateways.enter()
        async with self._turn:
            deadline = None
            while not self._ready:
                if self._closed:
                    raise errors.Invalid("the watch is closed")
                channel = self._open[0] if self._open else self._gateways.current()
                try:
                    return self._take(await self._receive(channel))
                except BaseException as error:
                    self._drop()
                    if not isinstance(error, errors.Error) or not error.transient:
                        raise
                    self._gateways.failed(channel)
                    deadline = deadline or now() + self._gateways.timeout
                    if now() >= deadline:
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

    def _take(self, message: pb.Commits) -> None:
        if message.HasField("ended"):
            raise errors._from_message(message.ended)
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


def request_of(range_: pb.Scan, since: str | int | None, part: int, parts: int) -> pb.WatchRequest:
    if not 0 <= part < parts:
        raise errors.Invalid(f"there is no part {part} of {parts}: they count from zero")
    end = range_.end if range_.HasField("end") else None
    request = pb.WatchRequest(start=range_.start, end=end, part=part, parts=parts)
    if isinstance(since, str):
        request.cursor = since
    elif since is not None:
        request.after = since
    return request
