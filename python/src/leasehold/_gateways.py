"""A client's gateways."""

import asyncio
import contextlib
import math
import os
import random
import weakref
from collections.abc import Callable, Coroutine, Iterable
from typing import TYPE_CHECKING

from google.protobuf.message import Message

from leasehold import _order, _process, errors
from leasehold._bookmark import Bookmark
from leasehold._channel import Channel
from leasehold._endpoint import Endpoint
from leasehold._stream import now
from leasehold._tls import Tls
from leasehold._wire import Answer
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._watch import Watch

# Not the module's generator, which applications seed alike.
_shuffle = random.SystemRandom().shuffle

_CLOSE_SECONDS = 1.0
"""How long closing waits for the rollbacks that are under way."""
_MOVE_SECONDS = 1.0
"""How long new work waits for a new connection, after the old one's gateway has failed it."""
_FOLLOW_UP_SECONDS = 0.1
"""A loop that is ending cancels its calls, and must get no new task."""
_FINISH_PATIENCE = 2.0
"""Its stream has just failed, so its connection may be stuck while a new one would work."""
MAY_BE_THE_GATEWAYS = (errors.Unavailable, errors.Overloaded, errors.Forbidden, errors.Incompatible)
"""Errors that another gateway may not give. `Forbidden` is one, since the nodes may refuse a gateway's certificate."""
_LONGEST_TIMEOUT = 1e8
"""Three years. gRPC takes a deadline that it cannot represent for one that has passed."""


def endpoints_of(addresses: str | Iterable[str] | None, tls: str | os.PathLike[str] | None) -> list[Endpoint]:
    if addresses is None:
        addresses = os.environ.get("LEASEHOLD_GATEWAY") or "127.0.0.1:7500"
    listed = (addresses if isinstance(addresses, str) else ",".join(addresses)).replace(",", " ").split()
    if not listed:
        raise errors.Invalid("a gateway's address is missing")
    folder = tls or os.environ.get("LEASEHOLD_TLS")
    secure = Tls(folder) if folder else None
    return [Endpoint(address, secure) for address in listed]


class Gateways:
    """Uses one gateway, drawn at random, until it fails, and then the next.

    An address may be a balancer's, so a connection that has failed is replaced. If it still works, that waits until
    the new one does, since its name may no longer resolve.
    """

    def __init__(self, endpoints: list[Endpoint], timeout: float, keeps_order: bool = False) -> None:
        if not timeout > 0:
            raise errors.Invalid("the timeout must be above zero")
        self._endpoints, self._keeps_order = endpoints, keeps_order
        self._feeds: Gateways | None = None
        self._set_up_wrongly: set[Endpoint] = set()
        """By their latest failures."""
        self.timeout = min(timeout, _LONGEST_TIMEOUT)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._channels: list[Channel] = []
        """The one in use comes first."""
        self._replaced: dict[asyncio.Task[None], Channel] = {}
        self._dials: dict[Channel, tuple[asyncio.Task[None], Channel]] = {}
        """For a connection that is to be replaced: the dial, and the connection that it makes."""
        self._failed_at = -math.inf
        self._settling: set[asyncio.Task[None]] = set()
        self._follow_up: asyncio.TimerHandle | asyncio.Task[None] | None = None
        self.watches: weakref.WeakSet[Watch] = weakref.WeakSet()
        self.bookmarks: set[Bookmark] = set()
        self.before_close: set[Callable[[], None]] = set()
        self._closed = False

    def __len__(self) -> int:
        return len(self._endpoints)

    def enter(self) -> None:
        """Checks that the caller may use the connections. They belong to one event loop, until that is closed."""
        _process.check()
        loop = asyncio.get_running_loop()
        if loop is self._loop:
            return
        if self._loop is not None and not self._loop.is_closed():
            raise errors.Invalid("this client is in use on another event loop. Create one client for each loop")
        # Only `asyncio.run` cancels what is left when it closes its loop. A task that waits in gRPC keeps a connection.
        for task in asyncio.all_tasks(self._loop) if self._loop else ():
            with contextlib.suppress(RuntimeError):
                task.cancel()
        left = self._all_channels()
        self._loop, self._replaced, self._dials, self._settling = loop, {}, {}, set()
        self._follow_up = None
        for watch in self.watches:
            watch._move_to(loop)
        for channel in left:
            self._settle(channel.close_after_its_loop())
        self._channels = [Channel(endpoint) for endpoint in self._endpoints]
        if not self._keeps_order:
            _shuffle(self._channels)

    def feeds(self) -> "Gateways":
        """The same on other connections, for watches. At a proxy, a stream that is unread can block its connection."""
        self.enter()
        self.check_open()
        self._feeds = self._feeds or Gateways([one.endpoint for one in self._channels], self.timeout, keeps_order=True)
        self._feeds.enter()
        return self._feeds

    def feed_failed(self, channel: Channel, error: errors.Error) -> None:
        """Transactions leave that gateway too."""
        feeds = self.feeds()
        if channel is feeds._channels[0] and channel.endpoint is self._channels[0].endpoint:
            self.failed(self._channels[0])
        feeds.failed(channel, error)

    def check_open(self) -> None:
        if self._closed:
            raise errors.Invalid("the client is closed")

    def current(self) -> Channel:
        self.check_open()
        # Calls that the application cancels sooner than they would time out must not keep it on a dead gateway.
        if (channel := self._channels[0]).unanswered_for() > self.timeout / 2:
            channel.silent = True
            self.failed(channel)
        elif channel.is_crowded:
            self._dial_successor(channel)
        return self._channels[0]

    async def moved(self) -> None:
        """Await it before `current`, so that a call after a failure gets the new connection if that comes soon."""
        if self._channels[0].is_outdated:
            self._take_up_files(self._channels[0])
        if (dial := self._dials.get(self._channels[0])) and (left := self._failed_at + _MOVE_SECONDS - now()) > 0:
            await asyncio.wait([dial[0]], timeout=left)

    async def with_room(self) -> Channel:
        """Like `moved` and `current`, for watches, of which hundreds may open at once."""
        await self.moved()
        while (channel := self.current()).is_full and (dial := self._dials.get(channel)):
            await asyncio.wait([dial[0]])
            channel.lacks_successor |= channel in self._channels
        return channel

    def failed(self, channel: Channel, error: errors.Error | None = None) -> None:
        """Moves on. An error of this gateway's setup is made transient, unless all the others have one too."""
        if isinstance(error, errors.Unavailable) and not error.transient:
            self._set_up_wrongly.add(channel.endpoint)
            if len(self._set_up_wrongly) < len(self._endpoints):
                error.transient, error.args = True, (f"{error} (another gateway may work, or come back)",)
        else:
            self._set_up_wrongly.discard(channel.endpoint)
        if channel is self._channels[0]:
            self._channels.append(self._channels.pop(0))
            # What it left unanswered in an earlier turn says nothing about it now, nor does a refusal.
            self._channels[0].asked_at = None
            if len(self) > 1:
                self._channels[0].end_backoff()
        if channel.silent:
            self._replace(channel, Channel(channel.endpoint))
        elif channel.is_connected and self._dial_successor(channel):
            self._failed_at = now()

    def _take_up_files(self, channel: Channel) -> None:
        """The calls that are open go on under the old certificate."""
        if channel.has_lost_authority or not channel.is_connected:
            self._replace(channel, Channel(channel.endpoint))
        elif (dial := self._dials.get(channel)) and dial[1].is_outdated:
            self._settle(dial[1].close())
        # The gateway may refuse the new files for long, so only the first dial is waited for.
        elif self._dial_successor(channel) and not channel.has_awaited_renewal:
            self._failed_at, channel.has_awaited_renewal = now(), True

    def _dial_successor(self, channel: Channel) -> bool:
        """Says whether that has begun only now."""

        async def dial() -> None:
            with contextlib.suppress(errors.Error, TimeoutError):
                await successor.connect(self.timeout)
                if self._replace(channel, successor):
                    return
            await successor.close()

        if channel in self._dials or channel not in self._channels or self._closed:
            return False
        successor, dials = Channel(channel.endpoint), self._dials
        dials[channel] = (task := asyncio.create_task(dial())), successor
        task.add_done_callback(lambda _: dials.pop(channel))
        return True

    def _replace(self, channel: Channel, successor: Channel) -> bool:
        if channel not in self._channels or self._closed:
            return False
        self._channels[self._channels.index(channel)] = successor
        closing = asyncio.create_task(channel.close_when_idle())
        self._replaced[closing] = channel
        closing.add_done_callback(self._replaced.pop)
        return True

    def _all_channels(self) -> list[Channel]:
        return [*self._channels, *self._replaced.values(), *(successor for _, successor in self._dials.values())]

    async def outcome(self, token: str, *, settle: bool) -> pb.Outcome:
        """No error of this is transient: the work may have committed."""
        try:
            answer = await self.ask("GetOutcome", pb.GetOutcomeRequest(token=token, settle=settle), pb.Outcome)
        except errors.Error as error:
            error.transient = False
            raise
        if answer.state == pb.Outcome.TOO_OLD:
            raise errors.TooOld("the store no longer remembers that transaction, or it was another cluster's")
        _order.note_commit(answer.timestamp)
        return answer

    async def extend(self, request: pb.ExtendHoldRequest) -> float:
        """Gives the seconds that are sure to be left. If they are under half of the answer's, it asks once more."""
        for is_last in False, True:
            began = now()
            answer = await self.ask("ExtendHold", request, pb.HoldExtended)
            if answer.HasField("error"):
                raise errors._from_message(answer.error)
            if (left := began + answer.left_ms / 1000 - now()) > (0 if is_last else answer.left_ms / 2000):
                return left
        raise errors.Unavailable("the gateway's answers take longer than the hold has left")

    async def finish(self, request: pb.FinishRequest) -> pb.Response:
        return await self.ask("Finish", request, pb.Response, _FINISH_PATIENCE)

    async def flush_bookmarks(self, name: str | None = None) -> None:
        await asyncio.gather(*(one.flush() for one in list(self.bookmarks) if name in (None, one.name)))

    def finish_later(self, request: pb.FinishRequest) -> asyncio.Task[None]:
        async def finish() -> None:
            with contextlib.suppress(errors.Error):
                await self.finish(request)

        self.enter()
        return self._settle(finish())

    def follow_up(self, call: Callable[["Gateways"], Coroutine[None, None, None]]) -> None:
        """Makes a call in the place of those that were cancelled, which would have shown whether the gateway works."""

        def begin() -> None:
            self._follow_up = task = self._settle(call(self))
            task.add_done_callback(lambda _: setattr(self, "_follow_up", None))

        if self._follow_up is None and not self._closed:
            self._follow_up = asyncio.get_running_loop().call_later(_FOLLOW_UP_SECONDS, begin)

    def _end_follow_up(self) -> None:
        if self._follow_up:
            self._follow_up.cancel()

    def _settle(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._settling.add(task)
        task.add_done_callback(self._settling.discard)
        return task

    async def ask(
        self,
        name: str,
        request: Message,
        kind: type[Answer],
        patience: float = math.inf,
        check: Callable[[Answer], None] = lambda _: None,
    ) -> Answer:
        """Asks each gateway in turn until the timeout. All but the last of a round get half of what is left.

        None gets more than `patience`, which doubles with each that has used it up.
        """
        self.enter()
        deadline = now() + self.timeout
        while True:
            for others in reversed(range(len(self))):
                await self.moved()
                channel, seconds = self.current(), min((deadline - now()) / (2 if others else 1), patience)
                try:
                    check(answer := await channel.ask(name, request, kind, seconds))
                    if channel.silent:
                        self.failed(channel)
                    return answer
                except MAY_BE_THE_GATEWAYS as error:
                    patience *= 2 if channel.silent else 1
                    self.failed(channel, error)
                    if not others and (not error.transient or now() + 0.05 >= deadline):
                        raise
            await asyncio.sleep(0.05)

    async def close(self) -> None:
        if _process.is_forked() or self._loop is None:
            self._closed = True
            return
        try:
            self.enter()
            while self.before_close:
                self.before_close.pop()()
            await self.flush_bookmarks()
            self._end_follow_up()
            if self._settling:
                await asyncio.wait(self._settling, timeout=_CLOSE_SECONDS)
        finally:
            self._closed = True
        self._end_follow_up()
        for task in self._settling:
            task.cancel()
        await asyncio.gather(*self._settling, return_exceptions=True)
        # One that the application keeps would keep gRPC alive, and so a forked child from working.
        for watch in self.watches:
            watch._stop()
        await asyncio.gather(self._disconnect(), *([self._feeds._disconnect()] if self._feeds else []))
        await _process.let_grpc_stop()

    async def _disconnect(self) -> None:
        self.enter()
        self._closed = True
        await asyncio.gather(*self._settling, return_exceptions=True)
        channels, tasks = self._all_channels(), [*self._replaced, *(dial for dial, _ in self._dials.values())]
        await asyncio.gather(*(channel.close() for channel in channels))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
