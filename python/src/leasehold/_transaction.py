"""A transaction, as the application sees it.

Invariant: from when a commit is sent until its outcome is known, every error is `CommitUnknown`.

Invariant: a block ends well only if the transaction has committed or detached, or its own code has given it up.
However it ends, the transaction is no longer open.

Invariant: no handle is given for a hold that may have run out while the answer was on its way.

No commit or detach that changes anything is sent without a token, with which any gateway can `Finish` it.
"""

import asyncio
import contextlib
import copy
import enum
import operator
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Mapping
from types import TracebackType
from typing import Self, TypeVar

from leasehold import _order, errors
from leasehold._caller import Caller, Maker, as_if_async, caller
from leasehold._gateways import Gateways
from leasehold._link import Link
from leasehold._scan import PagedScan
from leasehold._stream import now
from leasehold._values import (
    Data,
    Expect,
    Key,
    Row,
    Waited,
    add_of,
    delete_of,
    encode,
    encode_keys,
    int64,
    lock_groups,
    lock_keys,
    milliseconds,
    published_of,
    put_of,
    scan_of,
)
from leasehold.v1 import gateway_pb2 as pb

_CHUNK_BYTES = 1 << 20
_NO_SCAN = 2**32 - 1
"""A gateway that would drop the rows to publish fails at the mark that closes this."""

_Item = TypeVar("_Item")


def _in_parts(items: Iterable[_Item], size_of: Callable[[_Item], int]) -> list[list[_Item]]:
    """At least one part, and none much larger than a chunk and one item."""
    parts: list[list[_Item]] = [[]]
    size = 0
    for item in items:
        if size >= _CHUNK_BYTES:
            parts.append([])
            size = 0
        parts[-1].append(item)
        size += size_of(item)
    return parts


def _check(answer: pb.Response) -> pb.Response:
    if answer.HasField("error") or answer.HasField("ended"):
        raise errors._from_message(answer.error) if answer.HasField("error") else _ending(answer)
    return answer


def _ending(answer: pb.Response) -> errors.Error:
    """This client sends no empty key, but a gateway of 0.4 takes a scan's mark for one."""
    if answer.ended.kind == "invalid" and "key must not be empty" in answer.ended.message:
        return errors.Incompatible("the gateway is too old for this call: upgrade the gateways first")
    return errors._from_message(answer.ended)


class _State(enum.Enum):
    OPEN = enum.auto()
    """Until it is committed or given up, even if it has failed."""
    IN_DOUBT = enum.auto()
    COMMITTED = enum.auto()
    DETACHED = enum.auto()
    MAY_BE_FOUND = enum.auto()
    """A first detach that publishes has been sent. Somebody may buy that hold, so nothing here ends it."""
    ROLLED_BACK = enum.auto()


_UNKNOWN = (_State.IN_DOUBT, _State.MAY_BE_FOUND)


class Transaction:
    """Reads see the committed state at one timestamp, and the transaction's own writes.

    It takes one call at a time. Leaving its `with` block commits it, or rolls it back on an exception.
    An exception only gives a resumed hold back.
    """

    def __init__(self, gateways: Gateways, options: pb.Options) -> None:
        self._link = Link(gateways, options)
        self._writes: list[pb.Write] = []
        self._wrote = False
        self._has_published = False
        """Its first detach has published rows, or may have."""
        self._scans = 0
        self._state = _State.OPEN
        self._busy = False
        self._committing = asyncio.Lock()
        self._doomed = False
        """Another thread has given a call up, and the loop may not have heard yet."""
        self._has_made_rollback = False
        """A `rollback` or `give_back` has been called, and may be in a task that has not begun."""
        self._given_up_by: set[Caller] = set()
        """Those whose `rollback` or `give_back` has begun."""
        self._left_by: Caller | None = None
        self._failure: errors.Error | None = None
        """While it is open, why it cannot commit. Afterwards, why its commit failed."""
        self._commit_ts: int | None = None
        self._doubt = ""
        """Why no gateway could tell what became of its commit."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        try:
            if self._has_made_rollback:
                # Lets that task begin.
                await asyncio.sleep(0)
        except asyncio.CancelledError as cancellation:
            await self._leave(cancellation, self._leaver())
            raise
        await self._leave(error, self._leaver())

    async def get(self, key: Data) -> bytes | None:
        """Reads without a lock."""
        return (await self.batch_get([key]))[0]

    async def batch_get(self, keys: Iterable[Data]) -> list[bytes | None]:
        """One value for each key, in the order asked."""
        parts = [pb.Request(get=pb.Get(keys=part)) for part in _in_parts(encode_keys(keys), len)]
        return [value for _, value in await self._rows_in_parts(parts)]

    async def scan(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> list[tuple[bytes, bytes]]:
        """The rows from `start` up to, but not including, `end`, that begin with `prefix`, in key order.

        With `reverse` the highest key comes first, so `limit` takes the last rows.
        """
        rows = await self._rows(pb.Request(scan=scan_of(start, end, prefix, limit, reverse)))
        return [(key, value or b"") for key, value in rows]

    def scan_iter(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """Like `scan`, but keeps only a page at a time. Calls may be made between rows, and it shows no later write."""
        return self._begin_scan(scan_of(start, end, prefix, limit, reverse))

    async def lock(self, keys: Iterable[Data], *, wait: float | None = None) -> list[bytes | None]:
        """Locks all the keys or none, and gives their values. `wait` is in seconds, and zero does not wait."""
        if isinstance(keys, Mapping):
            raise errors.Invalid("lock takes a list of keys, not a mapping. Give expectations to lock_if")
        return await self._lock(lock_keys(keys), wait)

    async def lock_if(self, expected: Mapping[Key, Data | Expect], *, wait: float | None = None) -> list[bytes | None]:
        """Like `lock`, but raises `Unexpected` as soon as a row is not as expected."""
        return await self._lock(lock_keys(expected), wait)

    async def skip_locked(self, keys: Mapping[Key, Data | Expect] | Iterable[Data], limit: int) -> list[Row]:
        """Locks the first `limit` keys that nobody holds and that are as expected, without waiting."""
        return await self._rows(pb.Request(lock=pb.Lock(keys=lock_keys(keys), skip_locked=operator.index(limit))))

    async def lock_first(self, groups: Iterable[Mapping[Key, Data | Expect] | Iterable[Data]]) -> int | None:
        """Locks the first group whose keys are all free and as expected, without waiting, and gives its index."""
        rows = (await self._call(pb.Request(lock=lock_groups(groups))))[-1].rows
        return rows.group if rows.HasField("group") else None

    async def unlock(self, keys: Iterable[Data]) -> None:
        """Frees the keys and drops their writes. A resumed hold keeps its own until this detaches or commits."""
        parts = [pb.Request(unlock=pb.Unlock(keys=part)) for part in _in_parts(encode_keys(keys), len)]
        await self._rows_in_parts(parts)

    def put(self, key: Data, value: Data, *, ttl: float | None = None) -> None:
        """Buffers a write. The row is deleted `ttl` seconds after the commit, unless it is written again."""
        self._write(put_of(key, value, ttl))

    def delete(self, key: Data) -> None:
        self._write(delete_of(key))

    def add(self, key: Data, amount: int) -> None:
        """Adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero."""
        self._write(add_of(key, amount))

    async def take(self, key: Data, amount: int, *, wait: float | None = None) -> None:
        """Reserves `amount` of a counter under the lease, or raises `Insufficient` if it could fall below zero.

        The commit subtracts it, and a rollback or an expiry gives it back. It waits only while the row is locked.
        """
        if int64(amount) < 0:
            raise errors.Invalid("a negative amount cannot be taken")
        await self._call(pb.Request(take=pb.Take(key=encode(key), amount=amount, wait_ms=self._wait_ms(wait))))
        self._wrote = True

    async def start_ts(self) -> int:
        """The timestamp of all that the transaction reads. A lock call may move it up."""
        return (await self._call(pb.Request(start_ts=pb.Empty())))[0].start_ts

    async def token(self) -> str:
        """A name under which any client can ask for the outcome. Costs a round trip unless a key is locked."""
        if not self._link.token:
            await self._call(pb.Request(token=pb.Empty()))
        return self._link.token

    async def detach(self, ttl: float, *, publish: Mapping[Key, Data] | None = None) -> str:
        """Keeps the locks and the writes for `ttl` seconds, with no process to renew them. Gives the handle to resume.

        It first locks the rows that are written, and fails as a commit would. What it accepts can commit.
        From then on every call raises `Detached`, and leaving the `with` block does nothing.

        Everybody sees the rows of `publish` for as long as the hold has their keys, which must have no committed row.
        Others can find such a hold, so a first detach that gets no answer is not rolled back: it is `CommitUnknown`.
        """
        self._check_open()
        request = pb.Request(detach=pb.Detach(ttl_ms=milliseconds(ttl), publish=published_of(publish)))
        if request.detach.publish:
            self._mark(pb.ScanMark(id=_NO_SCAN))
            request.after = _order.last_commit()
            if not self._link.resumed:
                return await self._publish(request)
        if self._wrote:
            # If the answer is lost, only a token can free the rows.
            await self.token()
        self._link.gateways.before_close.add(self._lose_handle)
        try:
            began = now()
            try:
                answer = (await self._call(request))[0]
                self._check_open()
            except errors.Unavailable as error:
                answer = await self._finish_detach(error)
            try:
                await self._confirm(answer, began)
            except errors.Error as error:
                self._fail(error)
                self._lose_handle()
                raise
            if not self._link.resumed:
                # A rollback that crossed the answer ends a first hold.
                self._check_open()
        except asyncio.CancelledError:
            self._lose_handle()
            raise
        finally:
            self._link.gateways.before_close.discard(self._lose_handle)
        self._close(_State.DETACHED)
        return answer.handle

    @property
    def next_handle(self) -> str | None:
        """For a resumed transaction: what `detach` will give. If that fails, either this works or the old handle."""
        return self._link.resumed.next_handle if self._link.resumed else None

    @property
    def waited(self) -> Waited | None:
        """How long the last call stood in line, and for whom, if it did."""
        return self._link.waited

    @property
    def lease_lost(self) -> bool:
        """The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts."""
        return self._state is not _State.OPEN or self._failure is not None or self._doomed or self._link.lease_lost

    async def commit(self) -> int | None:
        """Gives the commit timestamp, or `None` if there was nothing to commit.

        A second call gives the first one's result, and settles that if it was interrupted or raised `CommitUnknown`.
        """
        async with self._committing:
            if self._state is _State.OPEN:
                await self._send_commit()
            if self._state is _State.IN_DOUBT:
                try:
                    self._conclude(await self._link.finish("commit"))
                except errors.Error as error:
                    self._doubt = str(error)
        if self._state is _State.ROLLED_BACK and self._failure is not None:
            raise copy.copy(self._failure)
        if self._state is not _State.COMMITTED:
            self._check_open()
        return self._commit_ts

    @as_if_async
    def rollback(self) -> Coroutine[None, None, None]:
        """Frees the locks, through another gateway if need be. It does not undo a commit.

        It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
        Unless the task of the transaction's block calls and awaits this or `give_back`, that block fails.
        """
        self._has_made_rollback = True
        return self._give_up(self._roll_back, Maker())

    @as_if_async
    def give_back(self) -> Coroutine[None, None, None]:
        """Leaves a hold that it has resumed as it was detached, so that its handle works again.

        Any other transaction is rolled back. It never fails, and does not undo a commit.
        """
        self._has_made_rollback = True
        return self._give_up(self._give_back, Maker())

    async def _give_up(self, end: Callable[[], Coroutine[None, None, None]], maker: Maker) -> None:
        self._given_up_by.add(maker.runner(self._give_up.__code__))
        await end()

    def _leaver(self) -> Caller | None:
        """The caller, if it may have given the transaction up."""
        return caller() if self._given_up_by else None

    async def _leave(self, error: BaseException | None, by: Caller | None) -> None:
        """The end of its block."""
        self._left_by = by
        if error is not None:
            await self._give_back()
        elif self._state is _State.DETACHED:
            pass
        elif not self._given_up_by or self._state is _State.COMMITTED or self._state in _UNKNOWN:
            await self.commit()
        else:
            await self._give_back()
            if by in self._given_up_by:
                return
            if self._link.resumed:
                raise errors.Unavailable("another thread or task has given the hold up, but it may still be there")
            raise errors.RolledBack("another thread or task has rolled the transaction back", transient=False)

    async def _roll_back(self) -> None:
        if self._link.resumed is None:
            return await self._give_back()
        if self._state is _State.COMMITTED:
            raise errors.AlreadyCommitted("the hold has committed")
        if self._state is _State.DETACHED or (self._state is _State.IN_DOUBT and self._busy):
            self._check_open()
        if not (self._state is _State.OPEN and await self._end("rollback")):
            await self._finish_rollback()
        self._link.resumed = None

    async def _give_back(self) -> None:
        if self._state is _State.OPEN:
            await self._end("give_back")
            await self._link.give_back_elsewhere()

    async def _end(self, call: str) -> bool:
        """Says whether its own stream has done that."""
        may_ask = self._link.token and not self._busy and self._failure is None
        self._state, self._failure = _State.ROLLED_BACK, None
        try:
            return bool(may_ask) and await self._link.end(call)
        finally:
            self._link.close()

    async def _send_commit(self) -> None:
        try:
            self._check_open()
            if not self._wrote and not self._link.token:
                if self._link.options.serializable:
                    # That only checks its reads, so a lost answer leaves nothing in doubt.
                    await self._call(pb.Request(commit=pb.Empty()))
                return self._close(_State.COMMITTED)
            self._link.gateways.enter()
            self._link.gateways.check_open()
            await self.token()
            self._check_open()
        except BaseException as error:
            try:
                if isinstance(error, errors.Error):
                    await self._give_back()
            finally:
                self._close(_State.ROLLED_BACK, copy.copy(self._as_failure(error)))
            raise
        self._state = _State.IN_DOUBT
        try:
            with contextlib.suppress(errors.Error):
                self._conclude((await self._exchange(pb.Request(commit=pb.Empty(), after=_order.last_commit())))[0])
        finally:
            self._link.close()

    def _conclude(self, answer: pb.Response) -> None:
        """Takes the answer to its commit."""
        if answer.HasField("committed"):
            self._commit_ts = answer.committed.timestamp
            _order.note_commit(self._commit_ts)
            self._close(_State.COMMITTED)
        elif answer.error.kind != "unknown":
            failure = errors._from_message(answer.error if answer.HasField("error") else answer.ended)
            self._close(_State.ROLLED_BACK, failure)

    async def _publish(self, request: pb.Request) -> str:
        """A first detach with rows."""
        await self.token()
        self._check_open()
        self._link.gateways.enter()
        self._link.gateways.check_open()
        self._state, self._has_published = _State.MAY_BE_FOUND, True
        try:
            began, answer = now(), (await self._exchange(request))[0]
            if answer.HasField("handle"):
                _order.note_commit(answer.published_by)
                await self._confirm(answer, began)
        except BaseException as error:
            if self._link.is_decided and isinstance(error, errors.RolledBack):
                self._close(_State.ROLLED_BACK, copy.copy(error))
                raise
            self._close(_State.MAY_BE_FOUND)
            if isinstance(error, errors.Error):
                self._doubt = str(error)
                self._check_open()
            raise
        if answer.HasField("handle"):
            self._close(_State.DETACHED)
        elif answer.error.kind == "unknown":
            self._close(_State.MAY_BE_FOUND)
            self._check_open()
        elif answer.error.kind == "committed":
            self._close(_State.DETACHED)
        else:
            self._state, self._has_published = _State.OPEN, False
            if answer.HasField("ended"):
                self._fail(_ending(answer))
            if self._given_up_by:
                await self._give_back()
        return _check(answer).handle

    async def _confirm(self, answer: pb.Response, began: float) -> None:
        """Starts the ttl again if half of the hold's time may have gone."""
        if now() < began + answer.left_ms / 2000:
            return
        self._busy = True
        try:
            # Somebody has found it, or had its handle beforehand.
            with contextlib.suppress(errors.AlreadyCommitted, errors.HandleReplaced):
                await self._link.gateways.extend(pb.ExtendHoldRequest(handle=answer.handle, ttl_ms=1, restarts=True))
        except errors.RolledBack:
            self._link.is_decided = True
            raise
        finally:
            self._busy = False

    async def _finish_detach(self, error: errors.Unavailable) -> pb.Response:
        """Only a resumer knows the new handle without the answer."""
        if self._link.resumed:
            self._interrupt()
            with contextlib.suppress(errors.Error):
                return _check(await self._link.finish("detach"))
        elif self._failure is not None:
            self._lose_handle()
        raise error

    async def _finish_rollback(self) -> None:
        try:
            answer = await self._link.finish("rollback")
        except errors.Error as error:
            if self._state is _State.IN_DOUBT:
                raise errors.CommitUnknown(self._link.token) from error
            if isinstance(error, errors.Unavailable):
                raise errors.Unavailable(f"the hold may not have ended, so call rollback again: {error}") from None
            raise
        if answer.error.kind == "detached":
            self._close(_State.DETACHED)
        elif self._state is _State.IN_DOUBT and answer.HasField("done"):
            self._close(_State.ROLLED_BACK, errors.RolledBack("the hold has been rolled back", transient=False))
        _check(answer)

    def _lose_handle(self) -> None:
        """A detach may have happened whose handle the application will not get. A resumer's leaves the hold there."""
        if self._has_published:
            return self._close(_State.MAY_BE_FOUND)
        if self._state is _State.DETACHED:
            self._state = _State.OPEN
        self._link.give_back_later()
        self._interrupt()

    async def _resume(self, handle: str) -> Self:
        if not isinstance(handle, str):
            raise TypeError(f"a handle must be a str, not {type(handle).__name__}")
        try:
            self._link.resumed = (await self._call(pb.Request(resume=handle)))[0].resumed
        except BaseException:
            self._close(_State.ROLLED_BACK)
            raise
        return self

    @property
    def _may_run_again(self) -> bool:
        may_be_done = self._commit_ts is not None or self._state in (*_UNKNOWN, _State.DETACHED)
        return not may_be_done and self._given_up_by <= {self._left_by}

    async def _held(self, scan: pb.Scan) -> list[bytes]:
        end, limit = scan.end if scan.HasField("end") else None, scan.limit if scan.HasField("limit") else None
        return [key for key, _ in await self._rows(pb.Request(held=pb.Held(start=scan.start, end=end, limit=limit)))]

    def _as_failure(self, error: BaseException | None) -> errors.Error:
        if isinstance(error, errors.Error):
            return error
        # An application that took a resumer's rollback for its hold's would refund a card.
        if self._link.resumed:
            return errors.Unavailable("a call was interrupted, but the hold may still be there: resume it again")
        return errors.RolledBack("a call was interrupted")

    def _write(self, write: pb.Write) -> None:
        self._check_open()
        self._writes.append(write)
        self._wrote = True

    def _wait_ms(self, wait: float | None) -> int:
        return self._link.options.lock_wait_ms if wait is None else milliseconds(wait)

    async def _lock(self, keys: list[pb.LockKey], wait: float | None) -> list[bytes | None]:
        rows = await self._rows(pb.Request(lock=pb.Lock(keys=keys, wait_ms=self._wait_ms(wait))))
        return [value for _, value in rows]

    def _begin_scan(self, range_: pb.Scan) -> PagedScan:
        self._scans += 1
        self._mark(pb.ScanMark(id=self._scans, open=range_))
        return PagedScan(self._scans, self._call, self._mark)

    def _mark(self, mark: pb.ScanMark) -> None:
        self._writes.append(pb.Write(scan=mark))

    async def _rows_in_parts(self, parts: list[pb.Request]) -> list[Row]:
        rows: list[Row] = []
        for part in parts:
            try:
                rows += await self._rows(part)
            except errors.Error as error:
                # Earlier parts have dropped their writes, or count as read, so that a resumer could write them unseen.
                if part is not parts[0] and (part.HasField("unlock") or self._link.resumed):
                    self._fail(error)
                raise
        return rows

    async def _rows(self, request: pb.Request) -> list[Row]:
        rows = [row for answer in await self._call(request) for row in answer.rows.rows]
        return [(row.key, row.value if row.HasField("value") else None) for row in rows]

    async def _call(self, request: pb.Request) -> list[pb.Response]:
        self._check_open()
        self._link.gateways.enter()
        answers = await self._exchange(request)
        if answers[-1].HasField("ended"):
            self._fail(_ending(answers[-1]))
        _check(answers[-1])
        return answers

    async def _exchange(self, request: pb.Request) -> list[pb.Response]:
        """Sends a call with the buffered writes."""
        requests = self._with_writes(request)
        self._busy = True
        try:
            return await self._link.exchange(requests)
        except BaseException as error:
            self._fail(self._as_failure(error))
            raise
        finally:
            self._busy = False

    def _with_writes(self, call: pb.Request) -> list[pb.Request]:
        """The messages for a call and the buffered writes, each small enough for the gateway."""
        writes, self._writes = self._writes, []
        if call.ByteSize() + sum(map(pb.Write.ByteSize, writes)) < _CHUNK_BYTES:
            call.writes.extend(writes)
            return [call]
        requests = [pb.Request(writes=part) for part in _in_parts(writes, pb.Write.ByteSize)]
        if call.lock.ByteSize() > _CHUNK_BYTES:
            parts = _in_parts(call.lock.keys, pb.LockKey.ByteSize)
            requests += [pb.Request(lock=pb.Lock(keys=part, more=True)) for part in parts]
            requests.append(pb.Request())
            call.lock.ClearField("keys")
        requests[-1].MergeFrom(call)
        return requests

    def _check_open(self) -> None:
        if self._state is _State.OPEN:
            if self._failure is not None:
                raise copy.copy(self._failure)
            if self._busy:
                raise errors.Invalid("a transaction takes one call at a time")
        elif self._state is _State.DETACHED:
            raise errors.Detached("the transaction has been detached, and only its handle can resume it")
        elif self._state in _UNKNOWN:
            raise errors.CommitUnknown(self._link.token, self._doubt)
        else:
            raise errors.Invalid(f"the transaction has ended{': it has committed' if self._commit_ts else ''}")

    def _fail(self, error: errors.Error) -> None:
        """It keeps a copy: a traceback would keep the transaction, and so its locks, after it is dropped."""
        if self._state is _State.OPEN:
            self._failure = self._failure or copy.copy(error)
            self._link.close()

    def _interrupt(self) -> None:
        """The application has given a call up, and so cannot know what it has locked or taken, even if it has ended."""
        self._fail(self._as_failure(None))

    def _close(self, state: _State, failure: errors.Error | None = None) -> None:
        self._state, self._failure = state, failure
        self._link.close()
