"""Whether gRPC can run in this process.

Invariant: where it cannot, nothing calls into it, and the application is told why and what to do.

gRPC keeps threads and sockets for the whole process, for as long as any of its objects exists. A forked child has the
objects and shares the sockets, but has none of the threads: a call would hang there, or write into the parent's
connection. Green threads would stand still for good while gRPC's own waits for events.
"""

import _thread
import atexit
import contextlib
import ctypes
import functools
import gc
import inspect
import os
import time
import weakref
from pathlib import Path
from typing import TypeVar

import grpc

from leasehold import errors

_Call = TypeVar("_Call", bound=grpc.aio.Call)

_THREAD_NAMES = {"event_engine", "lifeguard", "grpc_global_tim"}
_STOP_SECONDS = 2.0

_running_in: int | None = None
"""The process in which a client has started gRPC, until it is seen to have stopped."""
_channels: weakref.WeakSet[grpc.aio.Channel] = weakref.WeakSet()
_may_stop = False
_calls: weakref.WeakSet[grpc.aio.Call] = weakref.WeakSet()


def is_forked() -> bool:
    return _running_in is not None and _running_in != os.getpid()


def check() -> None:
    if is_forked():
        raise errors.Invalid(
            "this process was forked while its parent had a Leasehold client in use, and gRPC does not survive a fork."
            " Fork before the first call, or with os.fork after closing every client, or start workers with 'spawn',"
            " 'forkserver' or uWSGI's --lazy-apps"
        )
    if not inspect.isbuiltin(_thread.get_ident):
        raise errors.Invalid(
            "gevent or eventlet has replaced this process's threads, and gRPC needs real ones."
            " Use threads (gunicorn --worker-class gthread) or asyncio (leasehold.aio)"
        )


def open_channel(
    address: str, secure: grpc.ChannelCredentials | None, options: list[tuple[str, int | str]]
) -> grpc.aio.Channel:
    global _running_in, _may_stop
    _running_in, _may_stop = os.getpid(), True
    # By default gRPC starts threads in every forked child, which then abort it even if it never makes a call.
    os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
    channel = (
        grpc.aio.secure_channel(address, secure, options) if secure else grpc.aio.insecure_channel(address, options)
    )
    _channels.add(channel)
    return channel


def track(call: _Call) -> _Call:
    _calls.add(call)
    call.cancel = functools.partial(_cancel, weakref.ref(call))  # type: ignore[method-assign]
    return call


def _cancel(of: weakref.ref[grpc.aio.Call]) -> bool:
    """`asyncio.run` ends by cancelling every task, also in a child, and gRPC's own tasks then cancel their calls."""
    _disown()
    return not is_forked() and (call := of()) is not None and type(call).cancel(call)


async def close_channel(channel: grpc.aio.Channel) -> None:
    await channel.close(None)
    _channels.discard(channel)


def _has_threads() -> bool:
    """Where the system does not say, it may have."""
    with contextlib.suppress(OSError):
        return any((task / "comm").read_text().strip() in _THREAD_NAMES for task in Path("/proc/self/task").iterdir())
    return True


def _let_grpc_stop() -> None:
    """Lets a child start afresh once every client is closed. gRPC's threads end a moment after its last object."""
    global _running_in, _may_stop
    if _may_stop and not _channels and not is_forked():
        _may_stop = False
        gc.collect()
        deadline = time.monotonic() + _STOP_SECONDS
        while (running := _has_threads()) and time.monotonic() < deadline:
            time.sleep(0.005)
            # Another thread may only now have let go of a call, which is in a cycle.
            gc.collect()
        if not running and not _may_stop:
            _running_in = None


def _disown() -> None:
    """A child that collected what it has inherited would cancel that on the parent's connection."""
    if is_forked():
        # Python's exit would collect whatever a variable holds.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object([*_channels, *_calls]))


# A fork from C, such as uWSGI's, runs no hooks.
atexit.register(_disown)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_let_grpc_stop, after_in_child=_disown)
