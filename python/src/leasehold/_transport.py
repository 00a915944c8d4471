"""What a transaction needs of a gateway's connection, on threads or on asyncio.

Invariant: pings are answered whatever the application is doing, for as long as its process runs.
"""

import abc
import os
import time
from collections.abc import Callable
from pathlib import Path

import grpc

from leasehold import errors
from leasehold.v1 import gateway_pb2 as pb

TRANSACT = "/leasehold.v1.Gateway/Transact"
GET_OUTCOME = "/leasehold.v1.Gateway/GetOutcome"

# A gateway that comes back is used again within a second, not gRPC's two minutes.
CHANNEL_OPTIONS = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 1000)]

Received = pb.Response | errors.Error
"""An answer, or why the stream broke."""


class Stream(abc.ABC):
    """One transaction's stream. A reader in the background passes all that arrives to `deliver`."""

    def __init__(self, send: Callable[[pb.Request | None], None], keep: Callable[[Received], None]) -> None:
        self.send = send
        """Never waits. `None` ends the stream."""
        self._keep = keep
        self.heard_at = time.monotonic()
        self.in_doubt = False
        self.ended = False

    def deliver(self, received: Received) -> None:
        if isinstance(received, pb.Response) and received.HasField("ping"):
            self.send(pb.Request(pong=received.ping.number))
            self.in_doubt = received.ping.lease_in_doubt
        else:
            self.ended = self.ended or isinstance(received, errors.Error) or received.HasField("ended")
            self._keep(received)
        self.heard_at = time.monotonic()

    @abc.abstractmethod
    async def receive(self, seconds: float) -> Received | None:
        """The next thing kept, or `None` if nothing comes in time."""

    @abc.abstractmethod
    def cancel(self) -> None:
        """Breaks the stream. Safe from any thread, and more than once."""


class Channel(abc.ABC):
    """The connection to one gateway."""

    @abc.abstractmethod
    def open(self) -> Stream: ...

    @abc.abstractmethod
    async def get_outcome(self, request: pb.GetOutcomeRequest, seconds: float) -> pb.Outcome:
        """Raises `errors.Error`."""

    @abc.abstractmethod
    async def sleep(self, seconds: float) -> None: ...

    @abc.abstractmethod
    async def close(self) -> None: ...


def from_status(address: str, code: grpc.StatusCode, details: str | None) -> errors.Error:
    message = f"gateway {address}: {details or code.name}"
    if code in (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.OUT_OF_RANGE):
        return errors.Invalid(message)
    return errors.Overloaded(message) if code == grpc.StatusCode.RESOURCE_EXHAUSTED else errors.Unavailable(message)


def credentials(folder: str | os.PathLike[str]) -> grpc.ChannelCredentials:
    """Reads a folder that `leasehold certs` wrote."""
    authority, key, certificate = (Path(folder, name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem"))
    return grpc.ssl_channel_credentials(authority, key, certificate)
