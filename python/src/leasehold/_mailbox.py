"""Hands work from the client's thread to an application's event loop.

Invariant: each round of that loop does all that has been handed to it by then, in order.

It has a socket of its own. That of `call_soon_threadsafe` wakes no loop that a forked child has closed.
"""

import asyncio
import collections
import contextlib
import socket
import sys
from collections.abc import Callable
from typing import Any

from leasehold import _background, _process

_of_loops: dict[asyncio.AbstractEventLoop, "Mailbox"] = {}


class Mailbox:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop, self._is_woken = loop, False
        self._waiting: collections.deque[tuple[Callable[..., None], Any]] = collections.deque()
        self._afterwards: dict[Callable[[], None], None] | None = None
        self._ends: tuple[socket.socket, ...] = ()
        self._is_direct = _background.is_this_thread()
        # The default loop of Windows watches no socket, and nothing forks there.
        if not self._is_direct and sys.platform != "win32":
            self._ends = socket.socketpair()
            self._ends[0].setblocking(False)
            loop.add_reader(self._ends[0], self._work)

    @staticmethod
    def here() -> "Mailbox":
        if (loop := asyncio.get_running_loop()) not in _of_loops:
            for closed in [one for one in list(_of_loops) if one.is_closed()]:
                _of_loops.pop(closed, None)
            _of_loops[loop] = Mailbox(loop)
        return _of_loops[loop]

    def put(self, work: Callable[..., None], *arguments: object) -> bool:
        """Only for the client's thread. Says whether the loop is still open."""
        if self._is_direct:
            work(*arguments)
        elif self._loop.is_closed():
            return False
        else:
            self._waiting.append((work, arguments))
            if not self._is_woken:
                self._is_woken = True
                self._ends[1].send(b".") if self._ends else self._loop.call_soon_threadsafe(self._work)
        return True

    def afterwards(self, work: Callable[[], None]) -> None:
        """Only for the loop. Does it once, and in this round, when all else that has come is done."""
        if self._afterwards is None:
            work()
        else:
            self._afterwards[work] = None

    def _work(self) -> None:
        if _process.is_forked():
            return
        if self._ends:
            with contextlib.suppress(BlockingIOError):
                self._ends[0].recv(64)
        self._is_woken, self._afterwards = False, self._afterwards or {}
        for _ in range(len(self._waiting)):
            self._do(*self._waiting.popleft())
        last, self._afterwards = self._afterwards, None
        for work in last:
            self._do(work, ())

    def _do(self, work: Callable[..., None], arguments: Any) -> None:
        try:
            work(*arguments)
        except Exception as error:
            self._loop.call_exception_handler({"message": "in the Leasehold client", "exception": error})
        except BaseException:
            # After a KeyboardInterrupt the loop may run again.
            self._loop.call_soon(self._work)
            raise

    def __del__(self) -> None:
        for end in self._ends:
            end.close()
