"""One connection's transactions, and the keep-alive stream with one ping and one echo for them all.

That passes the large messages that a stream's own pings wait behind. While the connection is stuck it is opened on new
ones too: after a cut, TCP may wait as long again before it resends, and gRPC does not let that wait be capped.

Invariant: an echo on another connection names only streams that are still open, so it keeps nothing that the
application has given up. It does not count as word from their own connection, which the commit will need.
"""

import asyncio
import contextlib
import itertools
import random
import secrets
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING, Any

from google.protobuf.message import Message

from leasehold import _process, errors
from leasehold._multiplex import Multiplex
from leasehold._stream import SLICE_SECONDS, Departures, Stream, Stuck, now
from leasehold._wire import Answer, Call
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_PATIENCE = 2.0
"""For a new connection, and for each ping on it."""


class Session:
    def __init__(self, channel: "Channel") -> None:
        self._own, self.group = channel, secrets.randbits(64)
        self.members: dict[int, Stream] = {}
        self.tasks: set[asyncio.Task[Any]] = set()
        """They end soon after the last member."""
        self._numbers = itertools.count()
        self._run_ids = random.Random()
        self._multiplex: Multiplex | None = None
        self.watching: asyncio.Task[None] | None = None

    def open(self, lease_ms: int) -> Stream:
        if self._multiplex is None or self._multiplex.is_sealed:
            self._multiplex = Multiplex(self._own)
            self._keep(self._multiplex.reader)
        if self.watching is None or self.watching.done():
            self.watching = self._keep(asyncio.create_task(self._watch()))
        self._own.asked_at = self._own.asked_at or now()
        return self._multiplex.open(next(self._numbers), lease_ms)

    def draw_run_id(self) -> int:
        """No two processes use one session, even after a fork. The system's generator costs a turn at the GIL."""
        return self._run_ids.getrandbits(64)

    def seal(self) -> None:
        """Later transactions get a new gRPC stream, so that a gateway that is stopping can turn them away."""
        if self._multiplex is not None:
            self._multiplex.seal()
        self._multiplex = None

    def ask_again(
        self, name: str, request: Message, kind: type[Answer], deadline: float, first: Call[Answer]
    ) -> asyncio.Task[Answer | None]:
        """Soon asks on a new connection too, and cancels the first call if that answers sooner.

        It dials until it is connected, but asks only once, since the answer may only be slow.
        """

        async def ask() -> Answer | None:
            dial_at, answer, has_asked = now() + min(_PATIENCE, (deadline - now()) / 2), None, False
            while not has_asked:
                await asyncio.sleep(dial_at - now())
                if _process.is_forked():
                    return None
                dial_at = now() + _PATIENCE
                async with self._new_connection() as channel:
                    await channel.connect(_PATIENCE)
                    has_asked = True
                    answer = await channel.ask(name, request, kind, deadline - now())
            if answer is not None:
                first.cancel()
            return answer

        return self._keep(asyncio.create_task(ask()))

    def _keep(self, task: asyncio.Task[Any]) -> asyncio.Task[Any]:
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def _stuck(self) -> dict[int, Stream]:
        at = now()
        return {number: stream for number, stream in self.members.items() if stream.is_stuck(at)}

    def _unheard(self) -> list[Stream]:
        at, some_are_stuck = now(), bool(self._stuck())
        return [stream for stream in self.members.values() if stream.is_unheard(at, some_are_stuck)]

    def _begin_again(self) -> None:
        for stream in self._unheard():
            stream.fall_silent(Stuck)

    async def _watch(self) -> None:
        renewing: asyncio.Task[None] | None = None
        while self.members:
            await asyncio.sleep(SLICE_SECONDS)
            if _process.is_forked():
                return
            self.seal()
            if self.members and (renewing is None or renewing.done()):
                renewing = self._keep(asyncio.create_task(self._renew(self._own)))
            is_due = any(now() > stream.detoured_at + 1.5 * stream.interval for stream in self._stuck().values())
            if is_due or self._unheard():
                self._keep(asyncio.create_task(self._detour()))
        self.seal()
        if renewing is not None:
            renewing.cancel()

    async def _detour(self) -> None:
        async with self._new_connection() as channel:
            await channel.check(_PATIENCE)
            await self._renew(channel)

    @contextlib.asynccontextmanager
    async def _new_connection(self) -> AsyncIterator["Channel"]:
        """Its failures count for nothing."""
        channel = type(self._own)(self._own.endpoint, is_detour=True)
        try:
            with contextlib.suppress(errors.Error, TimeoutError):
                yield channel
        finally:
            if not _process.is_forked():
                await channel.close()

    async def _renew(self, channel: "Channel") -> None:
        patience: asyncio.TimerHandle | None = None

        def echo(message: pb.GroupEcho) -> None:
            nonlocal patience
            if is_detour:
                message.elsewhere.extend(self._stuck())
                if patience:
                    patience.cancel()
                patience = loop.call_later(_PATIENCE, call.cancel)
            departures.append(now())
            call.write(message)

        def receive(ping: pb.GroupPing) -> None:
            echo(pb.GroupEcho(pong=ping.number))
            for number, lease in ping.leases.items():
                stream, counts_from = self.members.get(number), departures.of(lease)
                if stream and is_detour:
                    stream.detoured_at = now()
                elif stream:
                    stream.heard_at = channel.hear()
                    stream.note_lease(lease, counts_from)

        is_detour, departures, loop = channel is not self._own, Departures(), asyncio.get_running_loop()
        try:
            call = channel.converse("KeepAlive", pb.GroupPing)
        except errors.Unavailable:
            # The gateway has just been revoked, which ends the members too.
            return
        call.listen(receive)
        # A lease counts from this message too, so it must not wait for a dial.
        if not is_detour and not channel.is_connected:
            await call.taken()
        echo(pb.GroupEcho(group=self.group))
        if is_detour and await call.taken():
            # A gateway that has only stood still answers on both connections.
            loop.call_later(2 * SLICE_SECONDS, self._begin_again)
        await call.ended()
