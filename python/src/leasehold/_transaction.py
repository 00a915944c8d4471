"""A transaction on one stream.

Invariant: an error other than `CommitUnknown` means that the transaction never commits.

No commit is sent without a token. If its answer is lost, any gateway can settle the token: it rolls
the transaction back unless the commit got there first, and says which.
"""

import contextlib
import time
import weakref
from collections.abc import Iterable, Mapping
from types import TracebackType
from typing import Self

from leasehold import errors
from leasehold._channel import Stream
from leasehold._gateways import Gateways
from leasehold._values import Data, Expect, Key, Outcome, Row, encode, encode_keys, lock_keys, milliseconds, prefix_end
from leasehold.v1 import gateway_pb2 as pb

_CHUNK_BYTES = 1 << 20


class Transaction:
    """Reads see the committed state at one timestamp, and the transaction's own writes.

    It takes one call at a time. Leaving its `with` block commits it, or rolls it back on an exception.
    """

    def __init__(self, gateways: Gateways, name: str, lease: float, lock_wait: float, pinned: bool) -> None:
        self._gateways = gateways
        # To the gateway, zero would mean the default.
        self._options = pb.Options(name=name, lease_ms=max(milliseconds(lease), 1), pinned=pinned)
        self._lease = lease
        self._lock_wait = lock_wait
        self._channel = gateways.current
        self._stream: Stream | None = None
        self._answered = False
        self._writes: list[pb.Write] = []
        self._wrote = False
        self._token = ""
        self._busy = False
        self._finished = False
        self._may_have_committed = False
        self._failure: errors.Error | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is not None:
            await self.rollback()
        elif not self._finished:
            await self.commit()

    async def get(self, key: Data) -> bytes | None:
        """Reads without a lock."""
        return (await self.batch_get([key]))[0]

    async def batch_get(self, keys: Iterable[Data]) -> list[bytes | None]:
        """One value for each key, in the order asked."""
        return [value for _, value in await self._rows(pb.Request(get=pb.Get(keys=encode_keys(keys))))]

    async def scan(
        self, start: Data = b"", end: Data | None = None, *, prefix: Data | None = None, limit: int | None = None
    ) -> list[tuple[bytes, bytes]]:
        """The rows from `start` up to, but not including, `end`, that begin with `prefix`, in key order."""
        ends = [encode(end)] if end is not None else []
        stem = encode(prefix if prefix is not None else b"")
        if (after := prefix_end(stem)) is not None:
            ends.append(after)
        scan = pb.Scan(start=max(encode(start), stem), end=min(ends, default=None), limit=limit)
        return [(key, value or b"") for key, value in await self._rows(pb.Request(scan=scan))]

    async def lock(self, keys: Iterable[Data], *, wait: float | None = None) -> list[bytes | None]:
        """Locks all the keys or none, and gives their values. `wait` is in seconds, and zero does not wait."""
        return await self._lock(lock_keys(encode_keys(keys)), wait)

    async def lock_if(self, expected: Mapping[Key, Data | Expect], *, wait: float | None = None) -> list[bytes | None]:
        """Like `lock`, but raises `Unexpected` as soon as a row is not as expected."""
        return await self._lock(lock_keys(expected), wait)

    async def skip_locked(self, keys: Mapping[Key, Data | Expect] | Iterable[Data], limit: int) -> list[Row]:
        """Locks the first `limit` keys that nobody holds and that are as expected, without waiting."""
        return await self._rows(pb.Request(lock=pb.Lock(keys=lock_keys(keys), skip_locked=limit)))

    def put(self, key: Data, value: Data) -> None:
        """Buffers a write. If it breaks a limit, the next call raises `Invalid` and nothing commits."""
        self._write(pb.Write(key=encode(key), value=encode(value)))

    def delete(self, key: Data) -> None:
        self._write(pb.Write(key=encode(key)))

    async def start_ts(self) -> int:
        """The timestamp of all that the transaction reads. A lock call may move it up."""
        return (await self._call(pb.Request(start_ts=pb.Empty())))[0].start_ts

    async def token(self) -> str:
        """A name under which any client can ask for the outcome. Costs a round trip unless a key is locked."""
        if not self._token:
            await self._call(pb.Request(token=pb.Empty()))
        return self._token

    @property
    def lease_lost(self) -> bool:
        """The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts."""
        stream = self._stream
        if self._failure is not None or stream is None:
            return self._failure is not None
        return stream.in_doubt or time.monotonic() - stream.heard_at > self._lease * 0.8

    async def commit(self) -> int | None:
        """Gives the commit timestamp, or `None` if there was nothing to commit or it was settled afterwards."""
        if self._busy or self._finished:
            self._check_open()
        try:
            self._check_open()
            if not self._wrote and not self._token:
                return None
            token = await self.token()
            self._may_have_committed = True
            return await self._commit(token)
        except errors.Error as error:
            self._may_have_committed = isinstance(error, errors.CommitUnknown)
            raise
        finally:
            self._finish()

    async def rollback(self) -> None:
        """Frees the locks. It never fails, and does nothing once the transaction has ended."""
        try:
            if self._token and not self._finished:
                self._writes.clear()
                with contextlib.suppress(errors.Error):
                    await self._call(pb.Request(rollback=pb.Empty()))
        finally:
            self._finish()

    async def _commit(self, token: str) -> int | None:
        try:
            answer = (await self._exchange(pb.Request(commit=pb.Empty())))[0]
        except errors.Error as error:
            return await self._settle(token, error)
        if answer.error.kind == "unknown":
            return await self._settle(token, errors.Unavailable(answer.error.message))
        return self._accept(answer).committed.timestamp

    async def _settle(self, token: str, cause: errors.Error) -> int | None:
        try:
            outcome = await self._gateways.outcome(token, settle=True)
        except errors.Error as error:
            raise errors.CommitUnknown(token) from error
        if outcome is Outcome.COMMITTED:
            return None
        if outcome is Outcome.ROLLED_BACK:
            raise errors.RolledBack(f"the transaction was rolled back: {cause}")
        raise errors.CommitUnknown(token) from cause

    def _write(self, write: pb.Write) -> None:
        self._check_open()
        self._writes.append(write)
        self._wrote = True

    async def _lock(self, keys: list[pb.LockKey], wait: float | None) -> list[bytes | None]:
        lock = pb.Lock(keys=keys, wait_ms=milliseconds(self._lock_wait if wait is None else wait))
        return [value for _, value in await self._rows(pb.Request(lock=lock))]

    async def _rows(self, request: pb.Request) -> list[Row]:
        rows = (row for answer in await self._call(request) for row in answer.rows.rows)
        return [(row.key, row.value if row.HasField("value") else None) for row in rows]

    async def _call(self, request: pb.Request) -> list[pb.Response]:
        self._check_open()
        answers = await self._exchange(request)
        self._accept(answers[-1])
        return answers

    def _accept(self, answer: pb.Response) -> pb.Response:
        if answer.HasField("ended"):
            self._failure = errors._from_message(answer.ended)
            raise self._failure
        if answer.HasField("error"):
            raise errors._from_message(answer.error)
        self._token = answer.token or self._token
        return answer

    async def _exchange(self, request: pb.Request) -> list[pb.Response]:
        """Sends a call with the buffered writes. Raises only if the stream broke, which ends the transaction."""
        requests = self._with_writes(request)
        self._busy = True
        try:
            # Until a gateway has answered, the application has seen nothing, so another can start afresh.
            for _ in self._gateways.channels[1:] if not self._answered else ():
                with contextlib.suppress(errors.Unavailable):
                    return await self._attempt(requests)
            return await self._attempt(requests)
        except BaseException as error:
            self._failure = error if isinstance(error, errors.Error) else errors.RolledBack("a call was interrupted")
            raise
        finally:
            self._busy = False

    async def _attempt(self, requests: list[pb.Request]) -> list[pb.Response]:
        if self._stream is None:
            self._channel = self._gateways.current
            self._stream = self._channel.open()
            self._on_drop = weakref.finalize(self, self._stream.cancel)
            requests[0].options.CopyFrom(self._options)
        stream = self._stream
        try:
            for request in requests:
                stream.send(request)
            answers = [await stream.receive(self._gateways.timeout)]
            while answers[-1].rows.more:
                answers.append(await stream.receive(self._gateways.timeout))
        except BaseException as error:
            self._on_drop()
            self._stream = None
            if isinstance(error, errors.Unavailable):
                self._gateways.failed(self._channel)
            raise
        self._answered = True
        return answers

    def _with_writes(self, call: pb.Request) -> list[pb.Request]:
        requests, size = [pb.Request()], 0
        for write in self._writes:
            if size >= _CHUNK_BYTES:
                requests, size = [*requests, pb.Request()], 0
            requests[-1].writes.append(write)
            size += write.ByteSize()
        self._writes.clear()
        requests[-1].MergeFrom(call)
        return requests

    def _check_open(self) -> None:
        if self._failure is not None:
            raise self._failure
        if self._finished:
            raise errors.Invalid("the transaction has ended")
        if self._busy:
            raise errors.Invalid("a transaction takes one call at a time")

    def _finish(self) -> None:
        self._finished = True
        self._failure = None
        if self._stream is not None:
            self._on_drop()
