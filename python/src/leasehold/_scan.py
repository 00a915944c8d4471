"""A scan that is read a page at a time, while its transaction goes on writing.

Invariant: it gives the rows that the transaction saw when it began.

Each page shows the writes that were sent before it. So a row that is still to come is read before it is first written.
"""

from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable

from leasehold.v1 import gateway_pb2 as pb


class PagedScan:
    def __init__(self, scan: pb.Scan, writes_shown: int) -> None:
        self.done = False
        self.writes_shown = writes_shown
        """How many writes the transaction had made when it began."""
        self._start, self._reverse = scan.start, scan.reverse
        self._end = scan.end if scan.HasField("end") else None
        self._left = scan.limit if scan.HasField("limit") else None
        self.earlier: dict[bytes, bytes | None] = {}
        """What the rows that are still to come were before they were written."""

    def needs(self, key: bytes) -> bool:
        """Whether the row must be put in `earlier` before it is written."""
        return self._is_to_come(key) and key not in self.earlier

    def request(self) -> pb.Request:
        # Rows that were written since do not count.
        limit = None if self._left is None else min(self._left + len(self.earlier), 2**64 - 1)
        scan = pb.Scan(start=self._start, end=self._end, limit=limit, one_page=True, reverse=self._reverse)
        return pb.Request(scan=scan)

    def page(self, answers: list[pb.Response]) -> list[tuple[bytes, bytes]]:
        """The next rows, from the answers to `request`."""
        self.done, rest = not answers[-1].rows.HasField("rest"), answers[-1].rows.rest
        self._start, self._end = (self._start, rest) if self._reverse else (rest, self._end)
        found: dict[bytes, bytes | None] = {row.key: row.value for answer in answers for row in answer.rows.rows}
        found |= {key: self.earlier.pop(key) for key in list(self.earlier) if not self._is_to_come(key)}
        rows = sorted(((key, value) for key, value in found.items() if value is not None), reverse=self._reverse)
        if self._left is not None:
            del rows[self._left :]
            self._left -= len(rows)
            self.done |= self._left == 0
        return rows

    def _is_to_come(self, key: bytes) -> bool:
        return not self.done and self._start <= key and (self._end is None or key < self._end)


class ScanRows(AsyncIterator[tuple[bytes, bytes]]):
    """Not a generator, which asyncio would keep after a `break`. Its scan would go on reading what is written."""

    def __init__(self, scan: PagedScan, fetch: Callable[[PagedScan], Awaitable[list[tuple[bytes, bytes]]]]) -> None:
        self._scan, self._fetch, self._rows = scan, fetch, deque[tuple[bytes, bytes]]()

    async def __anext__(self) -> tuple[bytes, bytes]:
        while not self._rows:
            if self._scan.done:
                raise StopAsyncIteration
            try:
                self._rows.extend(await self._fetch(self._scan))
            except BaseException:
                await self.aclose()
                raise
        return self._rows.popleft()

    async def aclose(self) -> None:
        self._scan.done = True
        self._rows.clear()
