"""A transaction's stream, and what is known of its lease.

Invariant: pings are answered whatever the transaction is doing, for as long as the event loop runs.

Invariant: `good_until` is never past the lease's end. It counts from when a message of this process left, so a report
that waited in a socket through a pause proves nothing new.
"""

import asyncio
import collections
import contextlib
import copy
import functools
import math
import time
from typing import TYPE_CHECKING

from leasehold import _process, errors
from leasehold.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from leasehold._multiplex import Multiplex

SLICE_SECONDS = 0.25
_UNHEARD_SECONDS = 2.0
_FRAGMENT_BYTES = 28 << 10

now = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic
"""Counts the time for which the machine was suspended, as leases do."""


class Stuck(errors.Unavailable):
    """A stream has not been taken, although its gateway answers on a new connection."""


class Departures(list[float]):
    """When the messages of one stream left."""

    _forgotten = 0

    def of(self, lease: pb.Lease) -> float:
        """Of the last message that the gateway had read by this report."""
        del self[: lease.received - 1 - self._forgotten]
        self._forgotten = lease.received - 1
        return self[0]


class Stream:
    def __init__(self, multiplex: "Multiplex", number: int, member: int, lease_ms: int) -> None:
        self._multiplex, self.number, self.member = multiplex, number, member
        self.channel = multiplex.channel
        self.good_until = -math.inf
        self.heard_at = -math.inf
        """When the gateway took it, or last sent it anything."""
        self.detoured_at = -math.inf
        """When it was last renewed on another connection."""
        self._reached_at = now()
        """When the latest message left that is known to have reached the gateway on this connection."""
        self._lease, self._serial, self._departures = lease_ms / 1000, 0, Departures()
        self._outbox: collections.deque[bytes] = collections.deque()
        self._sent_bytes = 0
        self._parts: list[pb.Response] = []
        self._value_parts: list[bytes] = []
        self._answered: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._end: pb.Response | errors.Error | None = None
        """The answer to every further call."""

    @property
    def lease_lost(self) -> bool:
        return now() >= self.good_until or self._multiplex.farewell.is_said

    @property
    def interval(self) -> float:
        """The longest time between the gateway's pings."""
        return min(self._lease / 5, 1)

    def is_stuck(self, at: float) -> bool:
        """Its echoes do not seem to arrive, but it can still be saved.

        An echo is confirmed by the next ping. After a cut that its lease survives, TCP resends within two leases.
        """
        late = self._reached_at + 2.5 * self.interval + SLICE_SECONDS
        return self.heard_at > 0 and late < at < min(late + self._lease, max(late, self.detoured_at)) + self._lease

    def is_unheard(self, at: float, others_are_stuck: bool) -> bool:
        """The gateway has not taken it, and either says nothing on its connection or hears nothing there."""
        since = self._reached_at if others_are_stuck else max(self._reached_at, self.channel.heard_at)
        return self.heard_at < 0 and at > since + _UNHEARD_SECONDS

    async def exchange(self, requests: list[pb.Request], to_accept: float, patience: float) -> list[pb.Response]:
        """Gives the messages of the answer.

        Raises if the stream breaks, or is silent for `patience`, or if the gateway has not taken it within `to_accept`.
        """
        if self._end is None:
            self._outbox.extend(map(pb.Request.SerializeToString, requests))
            self._multiplex.give_turn(self)
            self._answered = self._multiplex.loop.create_future()
            self._count_silence(self.heard_at, patience if self.heard_at > 0 else to_accept, patience)
            try:
                await self._answered
            finally:
                if self._timer is not None:
                    self._timer.cancel()
        parts, self._parts = self._parts, []
        if parts and not parts[-1].rows.more:
            return parts
        assert self._end is not None
        if isinstance(self._end, errors.Error):
            raise copy.copy(self._end)
        return [self._end]

    def fill(self, message: pb.Fragments) -> tuple[int, bool]:
        """Adds its next fragment. Gives its size, and whether there is another."""
        if self._end is not None:
            message.fragments.add(stream=self.number, cancel=True)
            return 0, False
        data = self._outbox[0][self._sent_bytes : self._sent_bytes + _FRAGMENT_BYTES]
        self._sent_bytes += len(data)
        if self._sent_bytes == len(self._outbox[0]):
            self._outbox.popleft()
            self._sent_bytes = 0
            self.note_departure()
        message.fragments.add(stream=self.number, data=data, more=self._sent_bytes > 0)
        return len(data), bool(self._outbox)

    def note_departure(self) -> None:
        """Of an echo, or of the end of a request."""
        self._departures.append(now())

    def receive(self, response: pb.Response) -> None:
        if (kind := response.WhichOneof("kind")) in ("committed", "handle", "ended"):
            return self.end(response)
        self.heard_at = self.channel.heard_at
        if response.HasField("lease"):
            self.note_lease(lease := response.lease, self._departures.of(lease))
        if kind == "ping":
            return self._multiplex.echo(self, response.ping.number)
        if kind == "resumed":
            self._lease = response.resumed.lease_ms / 1000
        if kind == "error":
            self._value_parts = []
        elif response.rows.more_of_value or self._value_parts:
            self._join_value(response.rows)
        if kind is not None:
            self._parts.append(response)
            if not response.rows.more:
                self._wake()

    def _join_value(self, message: pb.Rows) -> None:
        """Leaves only whole rows in the message."""
        unfinished = [message.rows.pop().value] if message.more_of_value else []
        if message.rows and self._value_parts:
            message.rows[0].value, self._value_parts = b"".join([*self._value_parts, message.rows[0].value]), []
        self._value_parts += unfinished

    def note_lease(self, lease: pb.Lease, counts_from: float) -> None:
        self._reached_at = max(self._reached_at, counts_from)
        if lease.serial > self._serial:
            self._serial, self.good_until = lease.serial, counts_from + lease.good_ms / 1000

    def end(self, end: pb.Response | errors.Error) -> None:
        if self._end is None:
            self._end, self.good_until = end, -math.inf
            self._outbox.clear()
            self._multiplex.remove(self)
            if isinstance(end, errors.Error):
                self._multiplex.give_turn(self)
            self._wake()

    def fall_silent(self, kind: type[errors.Unavailable] = errors.Unavailable) -> None:
        self.channel.silent = True
        self.end(kind(f"gateway {self.channel.endpoint.address} has fallen silent"))

    def cancel(self) -> None:
        """Breaks the stream. Safe from any thread, and more than once."""
        if self._end is None and not _process.is_forked():
            # A loop that is closed has ended its streams.
            with contextlib.suppress(RuntimeError):
                self._multiplex.loop.call_soon_threadsafe(self.end, self.channel.closed())

    def _wake(self) -> None:
        if self._answered is not None and not self._answered.done():
            self._answered.set_result(None)

    def _count_silence(self, heard_at: float, left: float, patience: float) -> None:
        """In slices, so that a pause of this process is not blamed on the gateway."""
        most = min(patience / 4, SLICE_SECONDS)
        if self.heard_at != heard_at:
            left = patience - min(now() - self.heard_at, most)
        if (seconds := min(left, most)) > 0:
            later = self._multiplex.loop.call_later
            self._timer = later(seconds, self._count_silence, self.heard_at, left - seconds, patience)
        elif self._end is None:
            self.fall_silent()
