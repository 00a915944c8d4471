"""What a named watch has handled, and the cluster has yet to hear.

It outlives its watch, so that closing the client also acknowledges for one that was only dropped.

Invariant: a flush or a closed watch repeats no stale acknowledgement, since that could undo the name's next replay.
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
        self.is_closed = False
        self._unreported = ""
        """The cursor of the last commit that was handled."""
        self._flushing: asyncio.Task[None] | None = None

    def note(self, last_commit: str) -> None:
        self._unreported = last_commit
        self._gateways.bookmarks.add(self)

    async def report(self, request: pb.AcknowledgeRequest) -> errors.Error | None:
        """Gives a refusal that the next time will not make up for. If the history has gone, the feed says so."""
        try:
            await self.send(request)
        except (errors.Invalid, errors.Forbidden) as error:
            return error.with_traceback(None)
        except errors.Error:
            pass
        return None

    async def send(self, request: pb.AcknowledgeRequest) -> bool:
        """Says whether it took effect. It does not if the name has been opened since the watch last heard of it."""
        answer = await self._gateways.acknowledge(request, math.inf)
        if not self.is_closed:
            self._watch.heard = max(self._watch.heard, answer.heard)
        if not answer.stale and request.last_commit == self._unreported:
            self._unreported = ""
        return not answer.stale

    def flush_later(self) -> None:
        if self._flushing is not None and self._flushing.get_loop().is_closed():
            self._flushing = None
        if (self._flushing is None or self._flushing.done()) and self in self._gateways.bookmarks:
            self._flushing = asyncio.create_task(self._flush(self._watch.heard))

    async def flush(self) -> None:
        """It never fails: the name's next run then gets those commits again."""
        self.flush_later()
        if self._flushing is not None and not self._flushing.done():
            await asyncio.wait([self._flushing])

    async def _flush(self, heard: int) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LINGER_SECONDS):
                while cursor := self._unreported:
                    request = pb.AcknowledgeRequest(watch=self._watch, last_commit=cursor)
                    request.watch.cursor, request.watch.heard = cursor, heard
                    try:
                        if not await self.send(request):
                            break
                    except (errors.Invalid, errors.Forbidden):
                        break
                    except errors.Error:
                        await asyncio.sleep(0.05)
        self._gateways.bookmarks.discard(self)
