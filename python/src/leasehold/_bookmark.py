"""How far a watch has come, and the calls that tell the cluster.

It outlives its watch, so that closing the client also acknowledges for one that was only dropped.

Invariant: a closed watch repeats no call that a gateway has sent back, since that could undo the name's next replay.
"""

import asyncio
import contextlib
import copy
import math
from typing import TYPE_CHECKING

from leasehold import errors
from leasehold._stream import now
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._gateways import Gateways

_PAUSE_SECONDS = 0.25
_LINGER_SECONDS = 2.0
_UNNAMED_PATIENCE_SECONDS = 3.0
"""Its history may not outlast a whole timeout."""
_SUPERSEDED = "the watch is closed, and another has opened under its name, so it can no longer acknowledge"


class Bookmark:
    def __init__(self, gateways: "Gateways", settings: pb.Subscription) -> None:
        self._gateways, self._settings = gateways, settings
        self.name = settings.name
        self.resume, self.handled, self._reported = b"", "", ""
        self.is_closed = False
        self._flushing: asyncio.Task[None] | None = None

    def subscription(self) -> pb.Subscription:
        subscription = copy.copy(self._settings)
        subscription.resume, subscription.handled = self.resume, self.handled
        return subscription

    def note(self, handled: str) -> None:
        self.handled = handled
        if self.name:
            self._gateways.bookmarks.add(self)

    async def advance(self, cursor: str = "") -> float:
        """Gives the seconds within which to do so again."""
        request = pb.AdvanceRequest(subscription=self.subscription(), cursor=cursor)
        patience = math.inf if self.name else _UNNAMED_PATIENCE_SECONDS
        while (answer := await self._gateways.ask("Advance", request, pb.Advanced, patience)).resume:
            if self.is_closed:
                raise errors.Invalid(_SUPERSEDED)
            request.subscription.resume = answer.resume
        if answer.HasField("error"):
            raise errors._from_message(answer.error)
        self._reported = cursor or request.subscription.handled
        self.handled = cursor or self.handled
        return answer.again_ms / 1000

    async def keep_advancing(self) -> errors.Error:
        """Also while the application is busy. Gives a refusal that the next time will not make up for."""
        due = 0.0
        while True:
            try:
                if now() >= due or (self.name and self.handled != self._reported):
                    due = now() + await self.advance() - _PAUSE_SECONDS
            except errors.Error as error:
                # If the history has gone, the feed says so.
                if self.name and isinstance(error, errors.Invalid | errors.Forbidden):
                    return error.with_traceback(None)
            await asyncio.sleep(max(_PAUSE_SECONDS, 0 if self.name else due - now()))

    def flush_later(self) -> None:
        if self._flushing is not None and self._flushing.get_loop().is_closed():
            self._flushing = None
        if (self._flushing is None or self._flushing.done()) and self in self._gateways.bookmarks:
            self._flushing = asyncio.create_task(self._flush())

    async def flush(self) -> None:
        """It never fails: the name's next run then gets those commits again."""
        self.flush_later()
        if self._flushing is not None and not self._flushing.done():
            await asyncio.wait([self._flushing])

    async def _flush(self) -> None:
        with contextlib.suppress(TimeoutError, errors.Error):
            async with asyncio.timeout(_LINGER_SECONDS):
                if self.handled != self._reported:
                    await self.advance()
        self._gateways.bookmarks.discard(self)
