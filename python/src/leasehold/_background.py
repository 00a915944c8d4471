"""The client's own thread, with the event loop that gRPC and the blocking client run on."""

import _thread
import asyncio
import contextlib
import os
import queue
import sys

from leasehold import _process, errors

STUCK_SECONDS = 10
STUCK = (
    "the Leasehold client's thread is stuck, so this call counts as interrupted. It may need a lock that this"
    " thread holds, as in a signal handler or a finalizer: set a flag there, and call the client afterwards"
)

_loops: dict[int, tuple[asyncio.AbstractEventLoop, int]] = {}
"""One for each process, since threads do not survive a fork. No lock guards it: a signal could find that held."""


def loop() -> asyncio.AbstractEventLoop:
    _process.check()
    if sys.is_finalizing():
        raise errors.Invalid("Python is shutting down, and has stopped the client's thread. Make the call from atexit")
    if os.getpid() not in _loops:
        # `threading` and `asyncio` take locks to make a thread or a loop, and a signal handler's call would need them.
        started: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()
        _thread.start_new_thread(_run_loop, (started,))
        try:
            failure = started.get(timeout=STUCK_SECONDS)
        except queue.Empty:
            raise RuntimeError(STUCK) from None
        if failure is not None:
            raise failure
    return _loops[os.getpid()][0]


def is_this_thread() -> bool:
    return os.getpid() in _loops and _loops[os.getpid()][1] == _thread.get_ident()


def _run_loop(started: queue.SimpleQueue[Exception | None]) -> None:
    """Of the loops that first calls start at once, one runs."""
    try:
        own = asyncio.new_event_loop()
    except Exception as error:
        return started.put(error)
    with contextlib.closing(own):
        chosen, _ = _loops.setdefault(os.getpid(), (own, _thread.get_ident()))
        started.put(None)
        if chosen is own:
            own.run_forever()
