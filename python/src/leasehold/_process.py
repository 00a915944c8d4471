"""Whether gRPC can run in this process.

Invariant: where it cannot, nothing calls into it, and the application is told why and what to do.

gRPC keeps threads and sockets for the whole process, for as long as any of its objects exists. A forked child has the
objects and shares the sockets, but has none of the threads: a call would hang there, or write into the parent's
connection. Green threads would stand still for good while gRPC's own waits for events.
"""

import _thread
import asyncio
import atexit
import contextlib
import ctypes
import gc
import inspect
import os
import time
import weakref
from collections.abc import Iterator
from pathlib import Path

from leasehold import errors

_THREAD_NAMES = {"event_engine", "lifeguard", "grpc_global_tim", "grpc_shutdown"}
_STOP_SECONDS = 2.0
_COLLECT_SECONDS = 0.1
"""gRPC usually stops sooner, without a garbage collection."""

_running_in: int | None = None
"""The process in which a client has started gRPC, until it is seen to have stopped."""
_channels: weakref.WeakSet[object] = weakref.WeakSet()
_opened = _opened_at_fork = 0
"""Counts of channels."""
_is_shared = False
"""Something else in the process seems to use gRPC, so that it will not stop."""


def is_forked() -> bool:
    return _running_in is not None and _running_in != os.getpid()


def check() -> None:
    if is_forked():
        raise errors.Invalid(
            "this process was forked while its parent had a Leasehold client in use, and gRPC does not survive a fork."
            " Fork before the first call, or after closing every client, or start workers with 'spawn',"
            " 'forkserver' or uWSGI's --lazy-apps"
        )
    if not inspect.isbuiltin(_thread.get_ident):
        raise errors.Invalid(
            "gevent or eventlet has replaced this process's threads, and gRPC needs real ones."
            " Use threads (gunicorn --worker-class gthread) or asyncio (leasehold.aio)"
        )


def note_opened(channel: object) -> None:
    """Comes before gRPC hears of it."""
    global _running_in, _opened, _is_shared
    if _running_in is None:
        _is_shared = _has_threads() and _running_in is None
    _opened, _running_in = _opened + 1, os.getpid()
    # By default gRPC starts threads in every forked child, which then abort it even if it never makes a call.
    os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
    _channels.add(channel)


def note_closed(channel: object) -> None:
    _channels.discard(channel)


def _has_threads() -> bool:
    """Where the system does not say, it may have."""
    with contextlib.suppress(OSError):
        return any((task / "comm").read_text().strip() in _THREAD_NAMES for task in Path("/proc/self/task").iterdir())
    return True


def _pauses_until_grpc_stops() -> Iterator[float]:
    """Lets a child start afresh once every client is closed. gRPC's threads end a moment after its last object."""
    global _running_in, _is_shared
    opened, began, patience = _opened, time.monotonic(), _COLLECT_SECONDS
    while _running_in == os.getpid() and not _channels and _opened == opened:
        if not _has_threads() and _opened == opened:
            _running_in = None
        elif (waited := time.monotonic() - began) > _STOP_SECONDS:
            _is_shared = True
            return
        else:
            if waited > patience:
                # Another thread may only now have let go of a call, which is in a cycle.
                gc.collect()
                began, patience = time.monotonic() - waited, 2 * patience
            yield 0.002


async def let_grpc_stop() -> None:
    """For a fork from C, which gives no warning."""
    for seconds in () if _is_shared else _pauses_until_grpc_stops():
        await asyncio.sleep(seconds)


def _before_fork() -> None:
    global _opened_at_fork
    if _opened_at_fork != _opened and not _channels:
        _opened_at_fork = _opened
        for seconds in _pauses_until_grpc_stops():
            time.sleep(seconds)


def _disown() -> None:
    """A child that collected what it has inherited would cancel that on the parent's connection."""
    if is_forked():
        # Python's exit would collect whatever a variable holds.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object([*_channels]))


# A fork from C, such as uWSGI's, runs no hooks.
atexit.register(_disown)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_child=_disown)
