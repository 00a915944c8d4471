"""A scan that is read a page at a time. The gateway keeps its place, and hides the writes that follow it."""

from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable

from leasehold.v1 import gateway_pb2 as pb


class PagedScan(AsyncIterator[tuple[bytes, bytes]]):
    """Not a generator, which asyncio would keep after a `break`. The gateway would go on reading what is written."""

    def __init__(
        self,
        number: int,
        call: Callable[[pb.Request], Awaitable[list[pb.Response]]],
        mark: Callable[[pb.ScanMark], None],
    ) -> None:
        self._number, self._call, self._mark = number, call, mark
        self._rows = deque[tuple[bytes, bytes]]()
        self.is_open = True

    def __del__(self) -> None:
        self._close()

    async def __anext__(self) -> tuple[bytes, bytes]:
        while not self._rows:
            if not self.is_open:
                raise StopAsyncIteration
            self._rows.extend(await self.page())
        return self._rows.popleft()

    async def page(self) -> list[tuple[bytes, bytes]]:
        try:
            answers = await self._call(pb.Request(next_page=self._number))
        except BaseException:
            self._close()
            raise
        self.is_open &= answers[-1].rows.has_next_page
        return [(row.key, row.value) for answer in answers for row in answer.rows.rows]

    async def aclose(self) -> None:
        self._close()
        self._rows.clear()

    def _close(self) -> None:
        if self.is_open:
            self.is_open = False
            self._mark(pb.ScanMark(id=self._number))
