"""A transaction's way to a gateway: one stream, and `Finish` at any gateway once that has failed.

Invariant: every stream that it opens has a higher `attempt`, so the store ends whatever an earlier one left in its way.
"""

import asyncio
import contextlib
import math

from leasehold import errors
from leasehold._channel import Channel
from leasehold._gateways import Gateways
from leasehold._stream import Stream, Stuck, now
from leasehold._values import Waited, milliseconds, waited_of
from leasehold.v1 import gateway_pb2 as pb

ROLLBACK_SECONDS = 1.0
"""How long a rollback waits for its own gateway, and then for the others."""
_FIRST_BYTES = 1 << 12
"""A gateway sends no ping until a stream's first message is whole, so a larger one goes behind the options."""
_SPARE_TRIES = 2
"""A proxy refuses the streams that cross the end of its connection, or whose gateway has stopped."""


class Link:
    def __init__(self, gateways: Gateways, options: pb.Options) -> None:
        self.gateways, self.options = gateways, options
        options.ping_ms = milliseconds(gateways.timeout / 4)
        # It sends nothing ahead of an answer.
        options.commit_despite_errors = True
        options.takes_split_values = True
        self.token = ""
        self.resumed: pb.Resumed | None = None
        self.waited: Waited | None = None
        self.is_decided = False
        """A gateway has said that the transaction has ended, so nothing is left to roll back."""
        self._stream: Stream | None = None
        self._answered = self._closed = False
        self._spoke_at = -math.inf
        """The last word on a stream that has broken."""
        self._may_repeat = False
        """That stream was never answered, and did not fall silent."""

    @property
    def lease_lost(self) -> bool:
        stream = self._stream
        return self._answered and (stream is None or stream.lease_lost)

    async def exchange(self, requests: list[pb.Request]) -> list[pb.Response]:
        """Gives the messages of the answer. Raises only if the stream broke, which ends the transaction."""
        # Until a gateway has answered, the application has seen nothing, so another can start afresh.
        # They share the timeout, from the last word of any: each may be silent for half of what is left.
        left = timeout = self.gateways.timeout
        others = 0 if self._answered else len(self.gateways) - 1
        while True:
            began = now()
            share, patience = (left / 2, timeout / 2) if others > 0 else (left, timeout)
            try:
                return await self._attempt(requests, share, patience)
            except errors.Unavailable as error:
                has_spare = self._may_repeat and error.transient and others > -_SPARE_TRIES
                if others <= 0 and not has_spare and not isinstance(error, Stuck):
                    raise
            if self._spoke_at > began:
                _shorten_wait(requests[-1], self._spoke_at - began)
                began, left, share = self._spoke_at, timeout, timeout / 2
            left, others = left - min(now() - began, share), others - 1

    async def finish(self, call: str) -> pb.Response:
        """What this call gets, or has got unheard. Raises if no gateway can say."""
        return await self.gateways.finish(self._finishing(call))

    async def end(self, call: str) -> bool:
        """Says whether its own stream has soon answered `done` to a `rollback` or a `give_back`."""
        if (stream := self._stream) is None or self.is_decided:
            return False
        try:
            async with asyncio.timeout(self._haste):
                answer = (await self.exchange([pb.Request(**{call: {}})]))[0]  # type: ignore[arg-type]
        except (errors.Error, TimeoutError):
            self.gateways.failed(stream.channel)
            return False
        self.is_decided |= answer.HasField("done")
        return answer.HasField("done")

    async def give_back_elsewhere(self) -> None:
        """Waits only for a moment, and then leaves it to the background."""
        if giving := self.give_back_later():
            await asyncio.wait([giving], timeout=self._haste)

    def give_back_later(self) -> asyncio.Task[None] | None:
        if self.token and not self.is_decided:
            with contextlib.suppress(errors.Error):
                return self.gateways.finish_later(self._finishing("give_back"))
        return None

    def close(self) -> None:
        """Breaks the stream, for good."""
        self._closed = True
        stream, self._stream = self._stream, None
        if stream is not None:
            stream.cancel()

    __del__ = close

    @property
    def _haste(self) -> float:
        return min(self.gateways.timeout / 2, ROLLBACK_SECONDS)

    def _finishing(self, call: str) -> pb.FinishRequest:
        return pb.FinishRequest(token=self.token, resumed=self.resumed, **{call: pb.Empty()})

    async def _attempt(self, requests: list[pb.Request], to_accept: float, patience: float) -> list[pb.Response]:
        self._may_repeat = False
        if self._stream is None:
            await self.gateways.moved()
            if (channel := self.gateways.current()).must_check():
                to_accept -= await self._check_channel(channel, to_accept)
            self._check_not_closed_meanwhile()
            self._stream = channel.session.open(self.options.lease_ms)
            self.options.run_id = self.options.run_id or channel.session.draw_run_id()
            member, first = self.options.member, requests[0]
            member.group, member.number = channel.session.group, self._stream.member
            if first.ByteSize() > _FIRST_BYTES and not (first.HasField("options") or first.resume):
                requests.insert(0, pb.Request())
            requests[0].options.CopyFrom(self.options)
            self.options.attempt += 1
        stream = self._stream
        try:
            answers = await stream.exchange(requests, to_accept, patience)
        except BaseException as error:
            stream.cancel()
            self._stream, self._spoke_at = None, stream.heard_at
            self._may_repeat = not (self._answered or stream.channel.silent)
            if isinstance(error, errors.Unavailable):
                self._check_not_closed_meanwhile()
                self.gateways.failed(stream.channel, error)
            elif isinstance(error, asyncio.CancelledError):
                self.gateways.follow_up(_ask_for_timestamp)
            raise
        self._answered, answer = True, answers[-1]
        self.waited = waited_of(answer.waited) if answer.HasField("waited") else None
        self.token = answer.token or self.token
        if answer.HasField("error") or answer.HasField("ended"):
            self.is_decided |= answer.HasField("ended")
            if answer.error.try_another_gateway or answer.ended.try_another_gateway:
                self.gateways.failed(stream.channel)
        return answers

    async def _check_channel(self, channel: Channel, seconds: float) -> float:
        """Says how much of the time that has used up."""
        began = now()
        try:
            await channel.check(seconds)
        except errors.Unavailable as error:
            self.gateways.failed(channel, error)
            self._check_not_closed_meanwhile()
            raise
        return min(now() - began, seconds / 2)

    def _check_not_closed_meanwhile(self) -> None:
        # A resumer has been answered, so it goes nowhere else. And this error would say that its hold has ended.
        if self._closed and not self.resumed:
            raise errors.RolledBack("the transaction was ended during this call", transient=False) from None


def _shorten_wait(request: pb.Request, seconds: float) -> None:
    """A wait that has run out still ends as a timeout."""
    for call in (request.lock, request.take):
        if call.wait_ms:
            call.wait_ms = max(call.wait_ms - milliseconds(seconds), 1)


async def _ask_for_timestamp(gateways: Gateways) -> None:
    with contextlib.closing(Link(gateways, pb.Options(lease_ms=5000))) as link, contextlib.suppress(errors.Error):
        await link.exchange([pb.Request(start_ts=pb.Empty())])
