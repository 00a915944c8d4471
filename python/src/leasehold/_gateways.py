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
    """Uses one gateway until it fails, and then the next."""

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
        self.current = self.channels[0]
        self.timeout = timeout

    def failed(self, channel: Channel) -> None:
        if channel is self.current:
            self.current = self.channels[(self.channels.index(channel) + 1) % len(self.channels)]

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
