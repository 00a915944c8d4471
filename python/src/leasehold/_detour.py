"""Renews leases over a new connection while their own is stuck.

After a cut, TCP may wait as long again before it resends, and gRPC does not let that wait be capped.

Invariant: an echo here names only streams that are still open, so it keeps nothing that the application has given up.

It does not count as word from a stream's own connection, which the commit will need. So calls still time out, and
`lease_lost` still turns true.

A stream that the gateway has yet to take has no lease. It begins again on a new connection, once one is seen to work.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

import grpc

from leasehold import _process, errors
from leasehold._stream import Stream, _Outbox, now
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

_BETWEEN_DIALS = 0.25
_PATIENCE = 2.0
"""For a connection, and for each ping on it."""


class Detours:
    """Those of one channel."""

    def __init__(self, streams: dict[int, Stream], group: int, new_channel: Callable[[], "Channel"]) -> None:
        self._streams, self._group, self._new_channel = streams, group, new_channel
        self._timer: asyncio.TimerHandle | None = None
        self._open: set[asyncio.Task[None]] = set()

    def watch(self) -> None:
        """Until no stream is left."""
        if self._timer is None and self._streams and not _process.is_forked():
            self._timer = asyncio.get_running_loop().call_later(_BETWEEN_DIALS, self._look)

    async def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for task in self._open:
            task.cancel()
        await asyncio.gather(*self._open, return_exceptions=True)

    def _stuck(self) -> dict[int, Stream]:
        at = now()
        return {number: stream for number, stream in self._streams.items() if stream.is_stuck(at)}

    def _unheard(self) -> list[Stream]:
        at, some_are_stuck = now(), bool(self._stuck())
        return [stream for stream in self._streams.values() if stream.is_unheard(at, some_are_stuck)]

    def _look(self) -> None:
        self._timer = None
        self.watch()
        stuck = list(self._stuck().values())
        if self._timer and stuck:
            # Its connection may only be slow, and for longer than a detour lasts.
            stuck[0].share_pings()
        is_due = any(now() > stream.detoured_at + 1.5 * stream.interval for stream in stuck)
        for use, is_wanted in (self._echo, is_due), (self._probe, bool(self._unheard())):
            if self._timer and is_wanted:
                self._open.add(task := asyncio.create_task(self._dial(use)))
                task.add_done_callback(self._open.discard)

    async def _dial(self, use: Callable[["Channel"], Awaitable[None]]) -> None:
        channel = self._new_channel()
        try:
            with contextlib.suppress(errors.Error, grpc.aio.AioRpcError, TimeoutError):
                await channel.check(_PATIENCE)
                await use(channel)
        finally:
            if not _process.is_forked():
                await channel.close()

    async def _probe(self, channel: "Channel") -> None:
        try:
            await channel.ask("GetOutcome", pb.GetOutcomeRequest(), pb.Outcome, _PATIENCE)
        except errors.Invalid:
            # A gateway that has only stood still answers on both connections.
            await asyncio.sleep(2 * _BETWEEN_DIALS)
            for stream in self._unheard():
                stream.begin_again()

    async def _echo(self, channel: "Channel") -> None:
        if not (stuck := self._stuck()):
            return
        outbox = _Outbox(pb.GroupEcho)
        outbox.send(pb.GroupEcho(group=self._group, elsewhere=stuck))
        call = channel.group_pings(outbox.messages())
        try:
            while stuck:
                async with asyncio.timeout(_PATIENCE):
                    ping = await call.read()
                if not isinstance(ping, pb.GroupPing):
                    return
                stuck = self._stuck()
                outbox.send(pb.GroupEcho(pong=ping.number, elsewhere=stuck))
                for number in stuck.keys() & ping.leases.keys():
                    stuck[number].detoured_at = now()
        finally:
            call.cancel()
            outbox.close()
