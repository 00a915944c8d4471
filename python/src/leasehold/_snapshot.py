"""The committed state at one timestamp."""

import dataclasses
import datetime
import math
import weakref
from collections.abc import AsyncIterator, Iterable
from typing import Self

from leasehold import errors
from leasehold._transaction import Transaction
from leasehold._values import Data, milliseconds
from leasehold.v1 import gateway_pb2 as pb

At = int | datetime.datetime | str | None
"""A timestamp, a time, the name of a snapshot that is kept, or now."""


@dataclasses.dataclass(frozen=True)
class NamedSnapshot:
    name: str
    timestamp: int
    age: float
    """In seconds."""
    left: float
    """For how many more seconds it is kept."""
    lost: bool
    """Its history has been given up."""


class Snapshot:
    """It stays readable until it is closed or dropped, and takes one call at a time."""

    def __init__(self, reader: Transaction, opened: pb.Response, others: "OpenSnapshots") -> None:
        self._reader, self._others = reader, others
        self.timestamp: int = opened.start_ts
        self.cluster: str = opened.cluster
        """The one that issued the timestamp. Save the two together."""
        others.add(self)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def get(self, key: Data) -> bytes | None:
        return await self._reader.get(key)

    async def batch_get(self, keys: Iterable[Data]) -> list[bytes | None]:
        return await self._reader.batch_get(keys)

    async def scan(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> list[tuple[bytes, bytes]]:
        return await self._reader.scan(start, end, prefix=prefix, limit=limit, reverse=reverse)

    def scan_iter(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        return self._reader.scan_iter(start, end, prefix=prefix, limit=limit, reverse=reverse)

    async def keep(self, name: str, keep: float | None = None) -> None:
        """Has the cluster keep it under this name, for `keep` seconds or else a day."""
        keep_ms = None if keep is None else milliseconds(keep)
        await self._reader._call(pb.Request(keep=pb.Keep(name=name, keep_ms=keep_ms)))

    async def close(self) -> None:
        self._others.discard(self)
        await self._reader._give_back()


class OpenSnapshots(weakref.WeakSet[Snapshot]):
    def name_cluster(self, message: pb.Snapshot | pb.Subscription, timestamp: int, given: str | None) -> None:
        """Says where the message's timestamp is from, if the application has said so or has a snapshot open there."""
        if not isinstance(given, str | None):
            raise errors.Invalid(f"cluster must be a cluster's name, not {given!r}")
        message.cluster = given or next((one.cluster for one in self if one.timestamp == timestamp), "")


def snapshot_of(at: At) -> pb.Snapshot:
    match at:
        case None:
            return pb.Snapshot()
        # A timestamp that has been through JSON is a string of digits, which no name is.
        case str() if not (at.isascii() and at.isdecimal()):
            return pb.Snapshot(name=at)
        case int() | str() if not isinstance(at, bool) and 0 <= int(at) < 2**64:
            return pb.Snapshot(timestamp=int(at))
        case datetime.datetime() if at.utcoffset() is not None:
            return pb.Snapshot(unix_ms=max(math.floor(1000 * at.timestamp()), 0))
    raise errors.Invalid(f"at must be a timestamp, a datetime with a time zone, or a snapshot's name, not {at!r}")
