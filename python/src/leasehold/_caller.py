"""Tells a block's own work from other code that has its transaction, such as a watchdog."""

import asyncio
import contextlib
import inspect
import signal
import threading
import weakref
from collections.abc import Callable, Coroutine
from types import CodeType, FrameType
from typing import Any, NamedTuple, TypeVar

_Method = TypeVar("_Method", bound=Callable[[Any], Coroutine[None, None, None]])


class Caller(NamedTuple):
    worker: object
    """A task, or else a thread."""
    handlers: int
    """How many signal handlers have interrupted that."""


def _task() -> asyncio.Task[object] | None:
    with contextlib.suppress(RuntimeError):
        return asyncio.current_task()
    return None


def caller() -> Caller:
    """Walks the stack, which is too slow to do for every transaction."""
    task, thread = _task(), threading.current_thread()
    return Caller(weakref.ref(task) if task else thread, _handlers() if thread is threading.main_thread() else 0)


def _handlers() -> int:
    installed = {getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()}
    count, frame = 0, inspect.currentframe()
    while frame := frame and frame.f_back:
        count += frame.f_code in installed or _was_given_its_caller(frame)
    return count


def _was_given_its_caller(frame: FrameType) -> bool:
    """As a handler is. So this finds one that is not a plain function, or has taken itself off."""
    # Before Python 3.13 a frame keeps a copy of its variables once they have been read.
    if frame.f_code.co_argcount < 2 and not frame.f_code.co_flags & inspect.CO_VARARGS:
        return False
    names, rest, _, values = inspect.getargvalues(frame)
    more = values.get(rest or "")
    given = [*map(values.get, names), *(more if type(more) is tuple else ())]
    return frame.f_back is not None and any(value is frame.f_back for value in given)


class Maker:
    """Whoever has made a coroutine. It may be run much later by another, or never."""

    def __init__(self) -> None:
        self._caller, self._is_fresh = caller(), True
        if task := _task():
            # A task that is made in this round of the loop begins in the next.
            task.get_loop().call_soon(task.get_loop().call_soon, setattr, self, "_is_fresh", False)

    def runner(self, code: CodeType) -> Caller:
        """Who runs it. That is its maker if it went straight into a task, as with `wait_for`, `shield` and `gather`."""
        task = _task()
        is_handed_over = self._is_fresh and task and getattr(task.get_coro(), "cr_code", None) is code
        return self._caller if is_handed_over else caller()


def as_if_async(make: _Method) -> _Method:
    """Has `inspect`, and so mocks and decorators, take a method that makes a coroutine for an `async def`.

    `inspect.markcoroutinefunction` needs Python 3.12. Since 3.11 this flag no longer changes how the code runs.
    """
    make.__code__ = make.__code__.replace(co_flags=make.__code__.co_flags | inspect.CO_COROUTINE)
    return make
