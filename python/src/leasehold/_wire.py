"""A gRPC channel and its calls. They run on the client's own thread, for an owner on any event loop.

Invariant: a message reaches its owner in the next round of that loop, however many have come. On that loop, gRPC would
take three rounds for each, and a busy one would echo ever older pings.

Invariant: that thread sends only what the owner has written, so a loop that hangs renews no lease.

Invariant: the owner gets no object of gRPC's. One that it kept would keep gRPC alive, and a forked child from working.
"""

import asyncio
import atexit
import collections
import contextlib
import dataclasses
import functools
import math
import queue
import sys
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, Generic, TypeVar

import grpc
from google.protobuf.message import Message

from leasehold import _background, _process, errors
from leasehold._mailbox import Mailbox

Answer = TypeVar("Answer", bound=Message)
State = grpc.ChannelConnectivity
_T = TypeVar("_T")
_PARTING_SECONDS = 1.0
"""How long a call that is cancelled waits for the gateway to take its farewell."""


@dataclasses.dataclass
class Farewell:
    """What a call sends last, whoever cancels it and even as Python exits."""

    message: Message
    is_said: bool = False
    """Set before it leaves."""


class Wire:
    def __init__(
        self, target: str, credentials: grpc.ChannelCredentials | None, options: list[tuple[str, int | str]]
    ) -> None:
        self.loop = _background.loop()
        self.channel: grpc.aio.Channel | None = None
        self._tasks: set[asyncio.Task[Any]] = set()
        self.carriers: set[_Carrier] = set()
        self.streams: set[_Carrier] = set()
        """The calls that have no deadline, from when their owners make them."""
        _process.note_opened(self)
        self.post(self._open, target, credentials, options)

    @property
    def state(self) -> State:
        return channel.get_state() if (channel := self.channel) else State.IDLE

    def post(self, work: Callable[..., object], *arguments: object) -> None:
        """Has the client's thread do it. Safe from any thread."""
        if _process.is_forked() or sys.is_finalizing():
            return
        if _background.is_this_thread():
            self.loop.call_soon(work, *arguments)
        else:
            self.loop.call_soon_threadsafe(work, *arguments)

    async def dial(self, gives_up: bool) -> bool:
        """Says whether it has connected. Unless it `gives_up`, it dials until it has, or is closed."""

        async def dial() -> bool:
            pending = (State.IDLE, State.CONNECTING, *([] if gives_up else [State.TRANSIENT_FAILURE]))
            while self.channel and (state := self.channel.get_state(try_to_connect=True)) in pending:
                await self.channel.wait_for_state_change(state)
            return self.state is State.READY

        return await self._there(dial)

    async def close(self) -> None:
        async def close() -> None:
            tasks = [carrier.task for carrier in self.carriers]
            for carrier in self.carriers:
                carrier.cancel()
            channel, self.channel = self.channel, None
            await asyncio.gather(*tasks, return_exceptions=True)
            if channel:
                await channel.close(None)
            _process.note_closed(self)

        if not _process.is_forked():
            await self._there(close)

    async def _there(self, work: Callable[[], Coroutine[None, None, _T]]) -> _T:
        """It goes on if the caller is cancelled."""

        def start() -> None:
            self._tasks.add(task := asyncio.create_task(work()))
            task.add_done_callback(self._tasks.discard)
            task.add_done_callback(functools.partial(owner.put, finish))

        def finish(task: asyncio.Task[_T]) -> None:
            if not ended.cancelled():
                ended.set_result(task)

        owner, ended = Mailbox.here(), asyncio.Future[asyncio.Task[_T]]()
        self.post(start)
        return (await ended).result()

    def _open(self, target: str, credentials: grpc.ChannelCredentials | None, options: Any) -> None:
        if credentials:
            self.channel = grpc.aio.secure_channel(target, credentials, options)
        else:
            self.channel = grpc.aio.insecure_channel(target, options)


class Call(Generic[Answer]):
    """Without a `request` it takes any number, from `write`. One that is dropped, and has no reader, is cancelled."""

    def __init__(
        self,
        wire: Wire,
        name: str,
        kind: type[Answer],
        request: Message | None = None,
        seconds: float | None = None,
        headers: dict[str, str] | None = None,
    ) -> None:
        self.is_taken, self.headers = False, dict[str, str]()
        self.error: grpc.aio.AioRpcError | None = None
        self.is_whole = False
        """It has ended well, and all its messages have been given."""
        self.on_taken: Callable[[], None] | None = None
        self.on_written: Callable[[], None] | None = None
        self.on_ended: Callable[[], None] | None = None
        self._on_message: Callable[[Answer], None] | None = None
        self._unread: collections.deque[Answer] = collections.deque()
        self._news, self._is_done = asyncio.Event(), False
        self._wire, self._carrier = wire, _Carrier(self, wire)
        body = None if request is None else request.SerializeToString()
        if seconds is None:
            wire.streams.add(self._carrier)
        wire.post(self._carrier.start, name, kind, body, seconds, tuple((headers or {}).items()))

    def write(self, message: Message, is_last: bool = False) -> None:
        self._wire.post(self._carrier.write, message.SerializeToString(), is_last)

    def part_with(self, farewell: Farewell) -> None:
        self._wire.post(self._carrier.part_with, farewell)

    def listen(self, on_message: Callable[[Answer], None]) -> None:
        """Gives it every message from now on, as soon as that comes."""
        if not self._is_done:
            self._on_message = on_message
            self.read_ahead()
        while self._unread:
            on_message(self._unread.popleft())

    def read_ahead(self) -> None:
        """Takes in every message, and keeps those that come before `listen`."""
        self._wire.post(self._carrier.allow, self, math.inf)

    async def read(self) -> Answer | None:
        """Gives nothing at its end, or once it has been cancelled. A read that is cancelled cancels the call."""
        self._wire.post(self._carrier.allow, self, 1)
        await self._until(lambda: bool(self._unread))
        if not self._unread and self.error:
            raise self.error
        return self._unread.popleft() if self._unread else None

    async def taken(self) -> bool:
        await self._until(lambda: self.is_taken)
        return self.is_taken

    async def ended(self) -> None:
        await self._until(lambda: False)

    def done(self) -> bool:
        return self._is_done

    def cancel(self) -> None:
        """Safe from any thread, and more than once."""
        if not self._is_done:
            self._wire.post(self._carrier.cancel)

    __del__ = cancel

    async def _until(self, condition: Callable[[], bool]) -> None:
        try:
            while not (self._is_done or condition()):
                self._news.clear()
                await self._news.wait()
        except asyncio.CancelledError:
            self.cancel()
            raise

    def _take(self, headers: dict[str, str]) -> None:
        self.is_taken, self.headers = True, headers
        self._news.set()
        if self.on_taken:
            self.on_taken()

    def _note_written(self) -> None:
        if self.on_written:
            self.on_written()

    def _receive(self, message: Answer) -> None:
        if self._on_message:
            return self._on_message(message)
        self._unread.append(message)
        self._news.set()

    def _end(self, is_whole: bool, error: grpc.aio.AioRpcError | None) -> None:
        self._is_done, self.is_whole, self.error = True, is_whole, error
        on_ended = self.on_ended
        self.on_taken = self.on_written = self.on_ended = self._on_message = None
        self._news.set()
        if on_ended:
            on_ended()


class _Carrier:
    """A call's half on the client's thread."""

    task: asyncio.Task[bool]

    def __init__(self, call: Call[Any], wire: Wire) -> None:
        self._call, self._owner, self._wire = weakref.ref(call), Mailbox.here(), wire
        self._reader: Call[Any] | None = None
        """Keeps the call, and so whoever waits for it, while that wants a message."""
        self._wanted, self._is_wanted = 0.0, asyncio.Event()
        self._outbox = asyncio.Queue[bytes | None]()
        self._error: grpc.aio.AioRpcError | None = None
        self._farewell: Farewell | None = None
        self._parting: asyncio.TimerHandle | None = None

    def start(self, name: str, kind: type[Message], body: bytes | None, seconds: float | None, headers: Any) -> None:
        def end(task: asyncio.Task[bool]) -> None:
            self._wire.carriers.discard(self)
            _with_farewells.discard(self)
            self._wire.streams.discard(self)
            self._tell(Call._end, not task.cancelled() and task.result(), self._error)
            self._outbox.put_nowait(None)
            self._reader = None
            if self._parting:
                self._parting.cancel()

        self._wire.carriers.add(self)
        self.task = asyncio.create_task(self._carry(f"/leasehold.v1.Gateway/{name}", kind, body, seconds, headers))
        self.task.add_done_callback(end)

    def write(self, body: bytes, is_last: bool) -> None:
        self._outbox.put_nowait(body)
        if is_last:
            self._outbox.put_nowait(None)

    def allow(self, reader: Call[Any], messages: float) -> None:
        if self in self._wire.carriers:
            self._reader, self._wanted = reader, messages
            self._is_wanted.set()

    def part_with(self, farewell: Farewell) -> None:
        if self in self._wire.carriers:
            self._farewell = farewell
            _with_farewells.add(self)

    def cancel(self) -> None:
        """gRPC drops what a cancelled call has not yet sent. So one with a farewell ends at once only for its owner."""
        if self._farewell is None or self.task.done():
            self.task.cancel()
        elif self._parting is None:
            self._farewell.is_said = True
            self._parting = self._wire.loop.call_later(_PARTING_SECONDS, self.task.cancel)
            self.write(self._farewell.message.SerializeToString(), is_last=True)
            if call := self._call():
                self._owner.put(Call._end, call, False, None)

    def _tell(self, news: Callable[..., None], *arguments: object) -> None:
        if not self._parting and (call := self._call()) and not self._owner.put(news, call, *arguments):
            self.cancel()

    async def _bodies(self) -> AsyncIterator[bytes]:
        while (body := await self._outbox.get()) is not None:
            yield body
            self._tell(Call._note_written)

    async def _carry(
        self, method: str, kind: type[Message], body: bytes | None, seconds: float | None, headers: Any
    ) -> bool:
        channel: Any = self._wire.channel
        if channel is None:
            return False
        start = (channel.stream_stream if body is None else channel.unary_stream)(method, None, kind.FromString)
        call = start(self._bodies() if body is None else body, timeout=seconds, metadata=headers)
        # The traceback of an exception would keep the call.
        with contextlib.suppress(asyncio.CancelledError):
            try:
                taken = await call.initial_metadata()
                if not call.done():
                    self._tell(Call._take, dict(list(taken)))
                while call.done() or await self._is_wanted.wait():
                    if (message := await call.read()) is grpc.aio.EOF:
                        return True
                    self._tell(Call._receive, message)
                    self._wanted -= 1
                    if self._wanted <= 0:
                        self._reader = None
                        self._is_wanted.clear()
            except grpc.aio.AioRpcError as error:
                nothing = grpc.aio.Metadata()
                self._error = grpc.aio.AioRpcError(error.code(), nothing, nothing, error.details(), None)
        call.cancel()
        return False


_with_farewells: set[_Carrier] = set()
"""Only the client's thread changes it."""


class _Exit:
    """Says the farewells when it is dropped. That follows the last `atexit` handler, which may still commit."""

    _is_due = False

    def note(self) -> None:
        self._is_due = True

    def __del__(self) -> None:
        def part() -> None:
            for carrier in _with_farewells:
                carrier.cancel()
            tasks = [carrier.task for carrier in _with_farewells]
            asyncio.gather(*tasks, return_exceptions=True).add_done_callback(parted.put)

        if self._is_due and _with_farewells and not _process.is_forked():
            parted: queue.SimpleQueue[object] = queue.SimpleQueue()
            with contextlib.suppress(errors.Invalid, queue.Empty):
                _background.loop().call_soon_threadsafe(part)
                parted.get(timeout=2 * _PARTING_SECONDS)


atexit.register(_Exit().note)
