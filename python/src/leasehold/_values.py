"""What the application passes in and gets back."""

import dataclasses
import enum
import math
import operator
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

from leasehold.errors import Invalid
from leasehold.v1 import gateway_pb2 as pb

Data = bytes | str
"""A key or a value. Text is stored as UTF-8, and everything comes back as bytes."""

Key = TypeVar("Key", bound=Data)
Row = tuple[bytes, bytes | None]

_BUFFERS = (bytearray, memoryview)
"""These pass for bytes, but the application can change them."""


class Expect(enum.Enum):
    """What `lock_if` accepts in a row, other than one exact value."""

    ANY = enum.auto()
    ABSENT = enum.auto()


ANY = Expect.ANY
ABSENT = Expect.ABSENT


class Outcome(enum.Enum):
    """What became of a transaction."""

    COMMITTED = pb.Outcome.COMMITTED
    ROLLED_BACK = pb.Outcome.ROLLED_BACK
    UNDECIDED = pb.Outcome.UNDECIDED


@dataclasses.dataclass(frozen=True)
class Waited:
    """A call's wait in line."""

    seconds: float
    key: bytes
    holder: str
    """The transaction that was in the way at first, as `leasehold locks` shows it."""
    holder_name: str | None


@dataclasses.dataclass(frozen=True)
class FoundHold:
    """An open hold, and what it publishes under a key."""

    value: bytes
    left: float
    """In seconds. Zero if only a resumer keeps it."""
    handle: str = dataclasses.field(repr=False)
    """It works for as long as the one that the detach gave, but is spelled differently."""


def waited_of(waited: pb.Waited) -> Waited:
    name = waited.holder.name if waited.holder.HasField("name") else None
    return Waited(waited.ms / 1000, waited.key, waited.holder.transaction, name)


def encode(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    raise TypeError(f"a key or value must be bytes or str, not {type(data).__name__}")


def evaluated(argument: Any) -> Any:
    """A copy that has no generator and no buffer in it. Each item is copied before the next is asked for."""
    if isinstance(argument, (str, bytes)) or not isinstance(argument, Iterable):
        return argument
    if isinstance(argument, _BUFFERS):
        return bytes(argument)
    if isinstance(argument, Mapping):
        return {key: evaluated(value) for key, value in argument.items()}
    return [evaluated(item) for item in argument]


def published_of(rows: Mapping[Key, Data] | None) -> list[pb.Row]:
    if not isinstance(rows, Mapping | None):
        raise TypeError(f"publish must map keys to values, and cannot be a {type(rows).__name__}")
    published = [pb.Row(key=_written_key(key), value=encode(value)) for key, value in (rows or {}).items()]
    # The gateway takes no message of any size.
    if (size := sum(len(row.key) + len(row.value) for row in published)) > 256 << 10:
        raise Invalid(f"a set of published rows of {size} bytes is over the limit of {256 << 10}")
    return published


def _written_key(key: Data) -> bytes:
    if not (encoded := encode(key)):
        raise Invalid("a key cannot be empty")
    return _at_most(4 << 10, "key", encoded)


def put_of(key: Data, value: Data, ttl: float | None) -> pb.Write:
    return pb.Write(key=_written_key(key), value=_at_most(1 << 20, "value", encode(value)), ttl_ms=_ttl_ms(ttl))


def delete_of(key: Data) -> pb.Write:
    return pb.Write(key=_written_key(key))


def add_of(key: Data, amount: int) -> pb.Write:
    return pb.Write(key=_written_key(key), add=int64(amount))


def _ttl_ms(seconds: float | None) -> int | None:
    if seconds is not None and not 0 < seconds <= 3650 * 86_400:
        raise Invalid(f"a row's ttl must be a number of seconds above zero and at most 3,650 days, not {seconds}")
    return None if seconds is None else math.ceil(1000 * seconds)


def _at_most(limit: int, what: str, data: bytes) -> bytes:
    """The gateway ends a transaction that writes more, so such a write must not get there."""
    if len(data) > limit:
        raise Invalid(f"a {what} has {len(data)} bytes, and the limit is {limit}")
    return data


def encode_keys(keys: Iterable[Data]) -> list[bytes]:
    if isinstance(keys, str | bytes):
        raise TypeError("expected a list of keys, not one key")
    return [encode(key) for key in keys]


def lock_keys(expected: Mapping[Key, Data | Expect] | Iterable[Data]) -> list[pb.LockKey]:
    if not isinstance(expected, Mapping):
        return [pb.LockKey(key=key) for key in encode_keys(expected)]
    return [_fill(pb.LockKey(), key, expect) for key, expect in expected.items()]


def lock_groups(groups: Iterable[Mapping[Key, Data | Expect] | Iterable[Data]]) -> pb.Lock:
    """Groups overlap, so each key is encoded once. Messages that are joined read as one, with all their keys."""
    lock, alone = pb.Lock(), pb.Lock()
    scratch = alone.keys.add()
    encoded: dict[Data, tuple[Data | Expect, bytes]] = {}
    parts, sizes = [], []
    for group in groups:
        expected = group.items() if isinstance(group, Mapping) else [(key, ANY) for key in encode_keys(group)]
        for key, expect in expected:
            last = encoded.get(key)
            if last is None or last[0] is not expect or isinstance(expect, _BUFFERS):
                scratch.Clear()
                _fill(scratch, key, expect)
                last = encoded[key] = expect, alone.SerializeToString()
            parts.append(last[1])
        sizes.append(len(expected))
    lock.MergeFromString(b"".join(parts))
    lock.group_sizes.extend(sizes)
    return lock


def _fill(lock_key: pb.LockKey, key: Data, expect: Data | Expect) -> pb.LockKey:
    lock_key.key = encode(key)
    if expect is ABSENT:
        lock_key.absent.SetInParent()
    elif not isinstance(expect, Expect):
        lock_key.equals = encode(expect)
    return lock_key


def scan_of(start: Data, end: Data | None, prefix: Data | None, limit: int | None, reverse: bool = False) -> pb.Scan:
    ends = [encode(end)] if end is not None else []
    stem = encode(prefix if prefix is not None else b"")
    if (after := _prefix_end(stem)) is not None:
        ends.append(after)
    return pb.Scan(start=max(encode(start), stem), end=min(ends, default=None), limit=limit, reverse=reverse)


def _prefix_end(prefix: bytes) -> bytes | None:
    """The first key after all that start with `prefix`, if there is one."""
    stem = prefix.rstrip(b"\xff")
    return stem[:-1] + bytes([stem[-1] + 1]) if stem else None


def int64(amount: int) -> int:
    if not -(2**63) <= operator.index(amount) < 2**63:
        raise Invalid(f"{amount} does not fit in a 64-bit integer")
    return amount


def milliseconds(seconds: float) -> int:
    if not seconds >= 0:
        raise Invalid(f"{seconds} is not a length of time")
    return math.ceil(min(seconds * 1000, 2**32 - 1))
