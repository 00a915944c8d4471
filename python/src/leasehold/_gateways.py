"""A client's gateways."""

import asyncio
import os
import time
from collections.abc import Iterable

from leasehold import errors
from leasehold._channel import Channel, credentials
from leasehold._values import Outcome
from leasehold.v1 import gateway_pb2 as pb


class Gateways:
    """Uses one gateway until it fails, and then the next. A silent connection takes no new work."""

    def __init__(
        self, addresses: str | Iterable[str] | None, tls: str | os.PathLike[str] | None, timeout: float
    ) -> None:
        if addresses is None:
            addresses = os.environ.get("LEASEHOLD_GATEWAY", "127.0.0.1:7500")
        listed = [one.strip() for one in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not listed or not all(listed):
            raise errors.Invalid("a gateway's address is missing")
        if not timeout > 0:
            raise errors.Invalid("the timeout must be above zero")
        tls = tls or os.environ.get("LEASEHOLD_TLS")
        secure = credentials(tls) if tls else None
        self.channels = [Channel(address, secure) for address in listed]
        self.timeout = timeout
        self._turn = 0
        self._replaced: dict[asyncio.Task[None], Channel] = {}

    @property
    def current(self) -> Channel:
        return self.channels[self._turn]

    def failed(self, channel: Channel) -> None:
        if channel is self.current:
            self._turn = (self._turn + 1) % len(self.channels)
        if channel in self.channels and (successor := channel.successor()):
            self.channels[self.channels.index(channel)] = successor
            closing = asyncio.create_task(channel.close_when_idle())
            self._replaced[closing] = channel
            closing.add_done_callback(self._replaced.pop)

    async def outcome(self, token: str, *, settle: bool) -> Outcome:
        """Asks each gateway in turn until the timeout."""
        deadline = time.monotonic() + self.timeout
        while True:
            channel = self.current
            try:
                request = pb.GetOutcomeRequest(token=token, settle=settle)
                answer = await channel.get_outcome(request, self.timeout / len(self.channels))
            except errors.Error as error:
                self.failed(channel)
                if not error.transient or time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(0.05)
                continue
            if answer.state == pb.Outcome.TOO_OLD:
                raise errors.TooOld("the store no longer remembers that transaction")
            return Outcome(answer.state)

    async def close(self) -> None:
        for channel in self.channels:
            await channel.close()
        for closing, channel in list(self._replaced.items()):
            await channel.close()
            await closing
