"""What a named watch has handled, and the cluster has yet to hear.

It outlives its watch, so that closing the client also acknowledges for one that was only dropped.
"""

import asyncio
import contextlib
import math
from typing import TYPE_CHECKING

from leasehold import errors
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._gateways import Gateways

_LINGER_SECONDS = 2.0


class Bookmark:
    def __init__(self, gateways: "Gateways", watch: pb.WatchRequest) -> None:
        self._gateways, self._watch = gateways, watch
        self.name = watch.name
        self._unreported = ""
        """The cursor of the last commit that was handled."""
        self._flushing: asyncio.Task[None] | None = None

    def note(self, last_commit: str) -> None:
        self._unreported = last_commit
        self._gateways.bookmarks.add(self)

    async def report(self, request: pb.AcknowledgeRequest) -> errors.Error | None:
        """Gives a refusal that the next time will not make up for. If the history has gone, the feed says so."""
        try:
            await self._gateways.acknowledge(request, math.inf)
        except (errors.Invalid, errors.Forbidden) as error:
            return error.with_traceback(None)
        except errors.Error:
            return None
        if request.last_commit == self._unreported:
            self._unreported = ""
        return None

    def flush_later(self) -> None:
        if (self._flushing is None or self._flushing.done()) and self in self._gateways.bookmarks:
            self._flushing = asyncio.create_task(self._flush())

    async def flush(self) -> None:
        """It never fails: the name's next run then gets those commits again."""
        self.flush_later()
        if self._flushing is not None and not self._flushing.done():
            await asyncio.wait([self._flushing])

    async def _flush(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LINGER_SECONDS):
                while cursor := self._unreported:
                    request = pb.AcknowledgeRequest(watch=self._watch, last_commit=cursor)
                    request.watch.cursor = cursor
                    if await self.report(request):
                        break
                    await asyncio.sleep(0.05 if self._unreported else 0)
        self._gateways.bookmarks.discard(self)
