"""Looks for a new gRPC stream at a `Multiplex`'s gateway. A balancer may give one to any gateway, even a dead one.

Invariant: it reports a stream in the round of the event loop that brought its answer, so that the move costs no echo.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from typing import TYPE_CHECKING

import grpc

from leasehold import errors
from leasehold._stream import now
from leasehold._wire import Call
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._channel import Channel

NAME_HEADER = "leasehold-multiplex"
_TRIES, _TRY_SECONDS = 32, 0.25
"""So many for each other gateway that has answered. A try that is slow gets another beside it."""
_SEARCH_SECONDS = 4.0
"""For all but the first `_TRIES`. A gateway that is stopping is never found, and writes wait meanwhile."""


class Search:
    def __init__(self, channel: "Channel", name: str, report: Callable[[Call[pb.Responses] | None], None]) -> None:
        self._channel, self._name, self._report = channel, name, report
        self._tried, self._tries = 0, set[Call[pb.Responses]]()
        self._others, self._deadline = set[str | None](), now() + _SEARCH_SECONDS
        self._timer = asyncio.get_running_loop().call_soon(self._try)

    def cancel(self) -> None:
        self._timer.cancel()
        while self._tries:
            self._forget(next(iter(self._tries))).cancel()

    def _forget(self, call: Call[pb.Responses]) -> Call[pb.Responses]:
        self._tries.remove(call)
        call.on_taken = call.on_ended = None
        return call

    def _try(self) -> None:
        self._timer.cancel()
        is_worthwhile = self._tried < _TRIES * len(self._others) and now() < self._deadline
        if not (self._name and (self._tried < _TRIES or is_worthwhile)):
            return self._finish(None)
        self._tried += 1
        self._timer = asyncio.get_running_loop().call_later(_TRY_SECONDS, self._try)
        with contextlib.suppress(errors.Unavailable):
            self._tries.add(call := self._channel.converse("Multiplex", pb.Responses, {NAME_HEADER: self._name}))
            call.on_taken = call.on_ended = functools.partial(self._judge, call)

    def _judge(self, call: Call[pb.Responses]) -> None:
        if NAME_HEADER in self._forget(call).headers:
            return self._finish(call)
        if call.error and call.error.code() is grpc.StatusCode.NOT_FOUND:
            self._others.add(call.error.details())
        call.cancel()
        self._try()

    def _finish(self, found: Call[pb.Responses] | None) -> None:
        self.cancel()
        self._report(found)
