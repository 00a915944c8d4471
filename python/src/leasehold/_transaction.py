"""A transaction on one stream.

Invariant: from when a commit is sent until its outcome is known, every error is `CommitUnknown`.

Invariant: a block ends well only if the transaction has committed or detached, or the application has given it up.

Invariant: no answer is given that an earlier copy of the first call, or attempt of `run`, may have caused.

No commit is sent without a token. If its answer is lost, any gateway can settle the token: it rolls
the transaction back unless the commit got there first, and says which.
"""

import asyncio
import contextlib
import copy
import math
import operator
import secrets
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from types import TracebackType
from typing import Self, TypeVar

from leasehold import _order, errors
from leasehold._channel import Channel
from leasehold._gateways import ROLLBACK_SECONDS, Gateways
from leasehold._scan import PagedScan
from leasehold._stream import Stream, Stuck, now
from leasehold._values import (
    Data,
    Expect,
    Key,
    Row,
    encode,
    encode_keys,
    int64,
    lock_keys,
    milliseconds,
    scan_of,
)
from leasehold.v1 import gateway_pb2 as pb

_CHUNK_BYTES = 1 << 20
_FIRST_BYTES = 1 << 12
"""A gateway sends no ping until a stream's first message is whole, so a larger one goes behind the options."""
_HANDOFF_SECONDS = 2.0
"""Locks come free within their lease and this."""
_ASK_AGAIN_SECONDS = 0.25
_CUT_OFF = {"unavailable", "unknown", "expired", "rolled_back"}
"""The kinds of error after which a gateway may not have reached every shard."""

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


def _shorten_wait(request: pb.Request, seconds: float) -> None:
    """A wait that has run out still ends as a timeout."""
    for call in (request.lock, request.take):
        if call.wait_ms:
            call.wait_ms = max(call.wait_ms - milliseconds(seconds), 1)


def _offer_only_the_first(requests: list[pb.Request]) -> None:
    """Whoever holds some of the first `limit` keys, `skip_locked` is right to take the rest of them."""
    if room := requests[-1].lock.skip_locked:
        for request in requests:
            if request.lock.keys:
                del request.lock.keys[room:]
                room -= len(request.lock.keys)


def _deliberate(outcome: pb.Outcome) -> errors.Error | None:
    """The error for a transaction that an operator or its `max_hold` has ended."""
    return errors._from_message(outcome.cause) if outcome.HasField("cause") and not outcome.cause.transient else None


class Transaction:
    """Reads see the committed state at one timestamp, and the transaction's own writes.

    It takes one call at a time. Leaving its `with` block commits it, or rolls it back on an exception.
    An exception only gives a resumed hold back.
    """

    def __init__(
        self, gateways: Gateways, name: str, lease: float, lock_wait: float, pinned: bool, max_hold: float | None
    ) -> None:
        self._gateways = gateways
        # To the gateway, zero would mean the default.
        self._options = pb.Options(name=name, lease_ms=max(milliseconds(lease), 1), pinned=pinned)
        if max_hold is not None:
            self._options.max_hold_ms = milliseconds(max_hold)
        self._options.lock_wait_ms = milliseconds(lock_wait)
        self._options.ping_ms = milliseconds(gateways.timeout / (2 if len(gateways) == 1 else 4))
        # It sends nothing ahead of an answer.
        self._options.commit_despite_errors = True
        self._lock_wait = lock_wait
        self._channel: Channel | None = None
        self._stream: Stream | None = None
        self._answered = False
        self._spoke_at = -math.inf
        """The last word on a stream that has broken."""
        self._copy_left_at = -math.inf
        """When it last gave up a stream on which its first call may have run. That can hold rows for a lease more."""
        self._copy_keys: set[bytes] = set()
        self._locked: set[bytes] = set()
        """Kept only if there has been a copy."""
        self._was_cut_off = False
        self._beyond_settling: set[bytes] = set()
        """The rows that it may go on holding if it was cut off, even once its token is settled."""
        self._writes: list[pb.Write] = []
        self._writes_sent = 0
        self._wrote = False
        self._scans = weakref.WeakSet[PagedScan]()
        self._token = ""
        self._handle = ""
        """Of the hold that it has resumed."""
        self._next_handle: str | None = None
        self._turn = 0
        """At that hold."""
        self._busy = False
        self._doomed = False
        """Another thread has given a call up, and the loop may not have heard yet."""
        self._finished = False
        self._given_up = False
        """The application has asked to roll it back or give it back."""
        self._detached = False
        self._may_have_detached = False
        self._hold_ended = False
        self._may_have_committed = False
        self._decided = False
        """A gateway has said how it ended."""
        self._failure: errors.Error | None = None
        self._was_empty = False
        """Its commit had nothing to send."""
        self._commit_ts: int | None = None
        self._commit_failure: errors.Error | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is not None:
            await self._give_back()
        elif self._in_doubt or not (self._detached or self._given_up):
            await self.commit()

    async def get(self, key: Data) -> bytes | None:
        """Reads without a lock."""
        return (await self.batch_get([key]))[0]

    async def batch_get(self, keys: Iterable[Data]) -> list[bytes | None]:
        """One value for each key, in the order asked."""
        parts = [await self._rows(pb.Request(get=pb.Get(keys=part))) for part in _in_parts(encode_keys(keys), len)]
        return [value for rows in parts for _, value in rows]

    async def scan(
        self, start: Data = b"", end: Data | None = None, *, prefix: Data | None = None, limit: int | None = None
    ) -> list[tuple[bytes, bytes]]:
        """The rows from `start` up to, but not including, `end`, that begin with `prefix`, in key order."""
        rows = await self._rows(pb.Request(scan=scan_of(start, end, prefix, limit)))
        return [(key, value or b"") for key, value in rows]

    def scan_iter(
        self, start: Data = b"", end: Data | None = None, *, prefix: Data | None = None, limit: int | None = None
    ) -> AsyncIterator[tuple[bytes, bytes]]:
        """Like `scan`, but keeps only a page at a time. Calls may be made between rows, and it shows no later write."""

        async def rows(scan: PagedScan) -> AsyncIterator[tuple[bytes, bytes]]:
            while not scan.done:
                for row in await self._page(scan):
                    yield row

        return rows(self._begin_scan(scan_of(start, end, prefix, limit)))

    async def lock(self, keys: Iterable[Data], *, wait: float | None = None) -> list[bytes | None]:
        """Locks all the keys or none, and gives their values. `wait` is in seconds, and zero does not wait."""
        return await self._lock(lock_keys(encode_keys(keys)), wait)

    async def lock_if(self, expected: Mapping[Key, Data | Expect], *, wait: float | None = None) -> list[bytes | None]:
        """Like `lock`, but raises `Unexpected` as soon as a row is not as expected."""
        return await self._lock(lock_keys(expected), wait)

    async def skip_locked(self, keys: Mapping[Key, Data | Expect] | Iterable[Data], limit: int) -> list[Row]:
        """Locks the first `limit` keys that nobody holds and that are as expected, without waiting."""
        offers, limit, taken = lock_keys(keys), operator.index(limit), list[Row]()
        try:
            while True:
                asked_at, room = now(), limit - len(taken)
                rest = self._not_yet_locked(offers) if self._copy_keys else offers
                is_in_doubt = self._copy_may_hold((offer.key for offer in rest), asked_at)
                lock = pb.Lock(keys=rest[:room] if is_in_doubt else offers, skip_locked=room)
                taken += (rows := await self._rows(pb.Request(lock=lock)))
                if len(rows) >= min(room, len(rest)):
                    break
                if not self._copy_may_hold((offer.key for offer in rest), asked_at):
                    break
                await self._wait_for_copy()
        except errors.Error:
            if taken:
                self._interrupt()
            raise
        if len(rows) < len(taken):
            places = {offer.key: place for place, offer in reversed(list(enumerate(offers)))}
            taken.sort(key=lambda row: places[row[0]])
        return taken

    def put(self, key: Data, value: Data) -> None:
        """Buffers a write. If it breaks a limit, the next call raises `Invalid` and nothing commits."""
        self._write(pb.Write(key=encode(key), value=encode(value)))

    def delete(self, key: Data) -> None:
        self._write(pb.Write(key=encode(key)))

    def add(self, key: Data, amount: int) -> None:
        """Adds to the row's decimal 64-bit integer at the commit, without reading it. An absent row is zero."""
        self._write(pb.Write(key=encode(key), add=int64(amount)))

    async def take(self, key: Data, amount: int, *, wait: float | None = None) -> None:
        """Reserves `amount` of a counter under the lease, or raises `Insufficient` if it could fall below zero.

        The commit subtracts it, and a rollback or an expiry gives it back. It waits only while the row is locked.
        """
        if int64(amount) < 0:
            raise errors.Invalid("a negative amount cannot be taken")
        row = encode(key)
        await self._despite_copy(
            lambda wait_ms: self._call(pb.Request(take=pb.Take(key=row, amount=amount, wait_ms=wait_ms))), wait
        )
        self._wrote = True

    async def start_ts(self) -> int:
        """The timestamp of all that the transaction reads. A lock call may move it up."""
        return (await self._call(pb.Request(start_ts=pb.Empty())))[0].start_ts

    async def token(self) -> str:
        """A name under which any client can ask for the outcome. Costs a round trip unless a key is locked."""
        if not self._token:
            await self._call(pb.Request(token=pb.Empty()))
        return self._token

    async def detach(self, ttl: float) -> str:
        """Keeps the locks and the writes for `ttl` seconds, with no process to renew them. Gives the handle to resume.

        It first locks the rows that are written, and fails as a commit would. What it accepts can commit.
        From then on every call raises `Detached`, and leaving the `with` block does nothing.
        """
        self._check_open()
        request = pb.Request(detach=pb.Detach(ttl_ms=milliseconds(ttl)))
        if self._wrote:
            # If the answer is lost, only a token can free the rows.
            await self.token()
        try:
            self._gateways.before_close.add(self._lose_handle)
            handle = (await self._despite_copy(lambda _: self._call(request), ends=True))[0].handle
            if self._failure is not None:
                raise self._failure
        except errors.Unavailable:
            if self._next_handle is None and self._stream is None:
                self._lose_handle()
            if self._next_handle is None or not await self._has_detached(self._next_handle):
                raise
            handle = self._next_handle
        except asyncio.CancelledError:
            self._lose_handle()
            raise
        finally:
            self._gateways.before_close.discard(self._lose_handle)
        self._detached = True
        self._finish()
        return handle

    @property
    def next_handle(self) -> str | None:
        """For a resumed transaction: what `detach` will give. If that fails, either this works or the old handle."""
        return self._next_handle

    @property
    def lease_lost(self) -> bool:
        """The lease is lost or in doubt, so do not charge the card. This is advice: the commit is what counts."""
        stream = self._stream
        if self._failure is not None or self._finished or self._doomed:
            return True
        return self._answered and (stream is None or now() >= stream.good_until)

    async def commit(self) -> int | None:
        """Gives the commit timestamp, or `None` if there was nothing to commit.

        A second call gives the first one's result, and settles that if it was interrupted or raised `CommitUnknown`.
        """
        if self._finished and self._in_doubt:
            await self._settle(errors.Unavailable("its commit was not answered"))
        if self._was_empty or (self._may_have_committed and self._decided):
            return self._commit_ts
        if self._commit_failure is not None:
            raise copy.copy(self._commit_failure)
        if self._busy or self._finished or self._in_doubt:
            self._check_open()
        try:
            self._check_open()
            if self._wrote or self._token:
                self._gateways.enter()
                self._scans.clear()
                await self.token()
                await self._despite_copy(lambda _: self._commit(), ends=True)
            else:
                self._was_empty = True
            return self._commit_ts
        except BaseException as error:
            if not self._may_have_committed:
                self._commit_failure = copy.copy(self._as_failure(error))
            if isinstance(error, errors.Error):
                await self._give_back()
            raise
        finally:
            self._finish()

    async def rollback(self) -> None:
        """Frees the locks, through another gateway if need be. It does not undo a commit.

        It also ends a hold that it has resumed. Only that can fail, and then the hold has committed or still may.
        """
        self._given_up = True
        if self._handle:
            await self._check_hold_can_end()
        if self._may_have_committed or self._detached or self._hold_ended:
            return
        await self._end(pb.Request(rollback=pb.Empty()))
        if self._handle and not self._hold_ended:
            await self._end_hold()

    async def give_back(self) -> None:
        """Leaves a hold that it has resumed as it was detached, so that its handle works again.

        Any other transaction is rolled back. It never fails, and does not undo a commit.
        """
        self._given_up = True
        await self._give_back()

    async def _check_hold_can_end(self) -> None:
        if self._finished and self._in_doubt:
            try:
                await self._settle(errors.Unavailable("its commit was not answered"))
            except errors.Error:
                if self._in_doubt:
                    raise
        if self._detached or self._in_doubt:
            self._check_open()
        if self._may_have_committed:
            raise errors.AlreadyCommitted("the hold has committed", transient=False)

    async def _end_hold(self) -> None:
        """This stream could not, so others take its place until the timeout."""
        cause = "no gateway has answered"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._gateways.timeout):
                while not self._hold_ended:
                    try:
                        again = await self._resume_to_end()
                    except errors.RolledBack:
                        self._hold_ended = True
                    except (errors.Unavailable, errors.Overloaded) as error:
                        cause = str(error)
                        await asyncio.sleep(0.05)
                    else:
                        await again._end(pb.Request(rollback=pb.Empty()))
                        self._hold_ended = again._hold_ended
        if not self._hold_ended:
            raise errors.Unavailable(f"the hold may not have ended, so call rollback again: {cause}")

    async def _resume_to_end(self) -> "Transaction":
        try:
            return await self._resume_again(self._handle, self._turn)
        except errors.HandleReplaced:
            if self._may_have_detached and self._next_handle:
                # A detach spends the old handle, and takes a turn.
                with contextlib.suppress(errors.Invalid):
                    await (await self._resume_again(self._next_handle, self._turn + 1)).give_back()
                    self._detached = True
                if self._detached:
                    self._check_open()
            raise

    async def _give_back(self) -> None:
        await self._end(pb.Request(give_back=pb.Empty()) if self._handle else pb.Request(rollback=pb.Empty()))

    async def _end(self, request: pb.Request) -> None:
        if self._finished or self._may_have_committed:
            return
        seconds = min(self._gateways.timeout / 2, ROLLBACK_SECONDS)
        try:
            if self._token and not self._decided:
                self._decided = await self._send_rollback(request, seconds)
        finally:
            self._finish()
        if self._token and not self._decided:
            with contextlib.suppress(errors.Error):
                await asyncio.wait([self._gateways.roll_back(self._token)], timeout=seconds)

    @property
    def _in_doubt(self) -> bool:
        return self._may_have_committed and not self._decided

    async def _check_not_ended_on_purpose(self) -> None:
        """For one that has failed. An operator's abort or its `max_hold` may have come first, unheard."""
        if self._token and (error := _deliberate(await self._gateways.outcome(self._token, settle=True))):
            raise error

    def _lose_handle(self) -> None:
        """A detach may have happened whose handle the application will not get."""
        if self._handle:
            # Settling its token would end the hold, which the old handle or `next_handle` can still resume.
            self._decided = self._may_have_detached = True
        elif self._token:
            self._gateways.roll_back(self._token)
        self._detached = self._finished = False
        self._interrupt()

    async def _resume(self, handle: str) -> Self:
        if not isinstance(handle, str):
            raise TypeError(f"a handle must be a str, not {type(handle).__name__}")
        self._handle = handle
        if not self._options.HasField("resume_nonce"):
            self._options.resume_nonce = secrets.randbits(64)
        try:
            resumed = (await self._call(pb.Request(resume=handle)))[0].resumed
        except BaseException:
            self._finish()
            raise
        self._next_handle, self._turn = resumed.next_handle, resumed.turn
        return self

    async def _resume_again(self, handle: str, turn: int | None) -> "Transaction":
        """On another stream, which takes this one's place. It fails if another has had the hold since `turn`."""
        again = Transaction(self._gateways, "", 0, self._lock_wait, False, None)
        again._options.CopyFrom(self._options)
        if turn is not None:
            again._options.resume_turn = turn
        try:
            await again._resume(handle)
        finally:
            self._options.resume_attempt = again._options.resume_attempt
        return again

    async def _has_detached(self, next_handle: str) -> bool:
        """Ends a resumer whose detach was not answered, and finds out which handle works."""
        self._failure = self._failure or self._rolled_back("its detach failed")
        self._lose_handle()
        for handle, turn in ((self._handle, self._turn), (next_handle, None)):
            with contextlib.suppress(errors.Error):
                await (await self._resume_again(handle, turn)).give_back()
                return handle == next_handle
        return False

    async def _held(self, scan: pb.Scan) -> list[bytes]:
        end, limit = scan.end if scan.HasField("end") else None, scan.limit if scan.HasField("limit") else None
        return [key for key, _ in await self._rows(pb.Request(held=pb.Held(start=scan.start, end=end, limit=limit)))]

    async def _send_rollback(self, request: pb.Request, seconds: float) -> bool:
        self._writes.clear()
        try:
            async with asyncio.timeout(seconds):
                await self._call(request)
        except (errors.Unavailable, TimeoutError):
            assert self._channel is not None
            self._gateways.failed(self._channel)
            return False
        except errors.Error:
            return self._decided
        self._hold_ended = request.HasField("rollback")
        return True

    async def _commit(self) -> None:
        self._may_have_committed = True
        try:
            answer = (await self._exchange(pb.Request(commit=pb.Empty(), after=_order.last_commit())))[0]
        except errors.Error as error:
            return await self._settle(error)
        if answer.error.kind == "unknown":
            return await self._settle(errors.Unavailable(answer.error.message))
        self._decided, self._may_have_committed = True, answer.HasField("committed")
        self._commit_ts = self._accept(answer).committed.timestamp
        _order.note_commit(self._commit_ts)

    async def _settle(self, cause: errors.Error) -> None:
        try:
            outcome = await self._gateways.outcome(self._token, settle=True)
        except errors.Error as error:
            raise errors.CommitUnknown(self._token) from error
        if outcome.state == pb.Outcome.COMMITTED:
            self._decided, self._commit_ts = True, outcome.timestamp
        elif outcome.state == pb.Outcome.ROLLED_BACK:
            self._decided, self._may_have_committed = True, False
            failure = _deliberate(outcome) or self._rolled_back(f"the transaction was rolled back: {cause}")
            self._commit_failure = failure
            raise copy.copy(failure)
        else:
            raise errors.CommitUnknown(self._token) from cause

    def _rolled_back(self, why: str) -> errors.Error:
        """An application that took a resumer's rollback for its hold's would refund a card."""
        if self._handle:
            return errors.Unavailable(f"{why}, but the hold may still be there: resume it again")
        return errors.RolledBack(why)

    def _as_failure(self, error: BaseException) -> errors.Error:
        return error if isinstance(error, errors.Error) else self._rolled_back("a call was interrupted")

    def _write(self, write: pb.Write) -> None:
        self._check_open()
        self._writes.append(write)
        self._wrote = True
        if write.add < 0:
            self._beyond_settling.add(write.key)

    def _wait_ms(self, wait: float | None) -> int:
        return milliseconds(self._lock_wait if wait is None else wait)

    async def _lock(self, keys: list[pb.LockKey], wait: float | None) -> list[bytes | None]:
        rows = await self._despite_copy(
            lambda wait_ms: self._rows(pb.Request(lock=pb.Lock(keys=keys, wait_ms=wait_ms))), wait
        )
        return [value for _, value in rows]

    async def _despite_copy(
        self, call: Callable[[int], Awaitable[_Item]], wait: float | None = None, *, ends: bool = False
    ) -> _Item:
        """For every call that a holder can refuse. `call` is told how many milliseconds of its wait are left."""
        wait_ms = self._wait_ms(wait)
        deadline = now() + wait_ms / 1000
        while True:
            asked_at = now()
            try:
                return await call(wait_ms)
            except (errors.Locked, errors.LockTimeout, errors.Insufficient) as error:
                refused_at = max(asked_at, deadline) if isinstance(error, errors.LockTimeout) else asked_at
                if not self._copy_may_hold(error.keys or self._copy_keys, refused_at):
                    raise
            await self._wait_for_copy(has_ended=ends)
            wait_ms = wait_ms and max(milliseconds(max(deadline - now(), 0)), 1)

    @property
    def _copy_gone_at(self) -> float:
        return self._copy_left_at + self._options.lease_ms / 1000 + _HANDOFF_SECONDS

    def _copy_for_next_attempt(self) -> tuple[float, set[bytes]]:
        """For one that has ended. What it may still hold counts as the copy's."""
        if self._was_cut_off and self._beyond_settling:
            return now(), self._copy_keys | self._beyond_settling
        return self._copy_left_at, set(self._copy_keys)

    def _copy_may_hold(self, keys: Iterable[bytes], at: float) -> bool:
        return at <= self._copy_gone_at and not self._copy_keys.isdisjoint(keys)

    def _not_yet_locked(self, offers: list[pb.LockKey]) -> list[pb.LockKey]:
        """The first offer of each key that `skip_locked` could still give."""
        first: dict[bytes, pb.LockKey] = {}
        for offer in offers:
            if offer.key not in self._locked:
                first.setdefault(offer.key, offer)
        return list(first.values())

    async def _wait_for_copy(self, *, has_ended: bool = False) -> None:
        """Returns when it is time to ask again.

        If the refusal has ended the transaction, this raises, but waits first so that the next does not meet the copy.
        """
        self._busy = True
        try:
            while now() <= min(self._copy_gone_at, self._copy_left_at + self._gateways.timeout):
                await asyncio.sleep(_ASK_AGAIN_SECONDS)
                if not has_ended:
                    return
        except BaseException:
            self._interrupt()
            raise
        finally:
            self._busy = False
        if has_ended or now() <= self._copy_gone_at:
            error = errors.Unavailable(
                "the rows are taken, but perhaps by this transaction on a connection that failed"
            )
            if has_ended:
                self._failure = error
            raise error

    def _begin_scan(self, range_: pb.Scan) -> PagedScan:
        scan = PagedScan(range_, self._writes_sent + len(self._writes))
        self._scans.add(scan)
        return scan

    async def _page(self, scan: PagedScan) -> list[tuple[bytes, bytes]]:
        self._check_open()
        await self._read_before_writing()
        return scan.page(await self._call(scan.request()))

    async def _read_before_writing(self, *taken: bytes) -> None:
        """Gives the open scans those of their rows that the buffered writes, or a take, are about to change."""
        for scan in list(self._scans):
            shown = max(scan.writes_shown - self._writes_sent, 0)
            later = self._writes[shown:]
            if keys := [key for key in {*(write.key for write in later), *taken} if scan.needs(key)]:
                del self._writes[shown:]
                try:
                    scan.earlier.update(zip(keys, await self.batch_get(keys), strict=True))
                finally:
                    self._writes += later

    async def _rows(self, request: pb.Request) -> list[Row]:
        rows = [row for answer in await self._call(request) for row in answer.rows.rows]
        if self._copy_keys and request.HasField("lock"):
            self._locked.update(row.key for row in rows)
        return [(row.key, row.value if row.HasField("value") else None) for row in rows]

    async def _call(self, request: pb.Request) -> list[pb.Response]:
        self._check_open()
        self._gateways.enter()
        await self._read_before_writing(*([request.take.key] if request.HasField("take") else []))
        answers = await self._exchange(request)
        self._accept(answers[-1])
        return answers

    def _accept(self, answer: pb.Response) -> pb.Response:
        if self._channel and {answer.error.kind, answer.ended.kind} & {"unavailable", "incompatible", "forbidden"}:
            # It may be the gateway that is cut off, or refused by the nodes.
            self._gateways.failed(self._channel)
        if answer.HasField("ended"):
            self._decided, self._failure = True, errors._from_message(answer.ended)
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
            # They share the timeout, from the last word of any: each may be silent for half of what is left.
            left = timeout = self._gateways.timeout
            others = 0 if self._answered else len(self._gateways) - 1
            while True:
                began = now()
                share, patience = (left / 2, timeout / 2) if others > 0 else (left, timeout)
                try:
                    return await self._attempt(requests, share, patience)
                except errors.Unavailable as error:
                    if others <= 0 and not isinstance(error, Stuck):
                        raise
                if self._spoke_at > began:
                    _shorten_wait(requests[-1], self._spoke_at - began)
                    began, left, share = self._spoke_at, timeout, timeout / 2
                left, others = left - min(now() - began, share), others - 1
        except BaseException as error:
            self._failure = self._as_failure(error)
            raise
        finally:
            self._busy = False

    async def _attempt(self, requests: list[pb.Request], to_accept: float, patience: float) -> list[pb.Response]:
        if self._stream is None or self._channel is None:
            self._channel = self._gateways.current()
            to_accept -= await self._check_channel(self._channel, to_accept)
            self._stream = self._channel.open(self._options.lease_ms)
            self._on_drop = weakref.finalize(self, self._stream.cancel)
            # Or it would end the transaction before an `atexit` handler could commit it.
            self._on_drop.atexit = False
            self._options.resume_attempt += bool(self._handle)
            self._options.member.CopyFrom(self._stream.member)
            if requests[0].ByteSize() > _FIRST_BYTES and not requests[0].HasField("options"):
                requests.insert(0, pb.Request())
            requests[0].options.CopyFrom(self._options)
        stream = self._stream
        try:
            for request in requests:
                stream.send(request)
            answers = [await stream.receive(patience, to_accept)]
            while answers[-1].rows.more:
                answers.append(await stream.receive(patience, to_accept))
        except BaseException as error:
            self._on_drop()
            self._stream, self._spoke_at = None, stream.spoke_at
            self._was_cut_off |= self._answered
            if isinstance(error, errors.Unavailable):
                self._check_not_ended_meanwhile()
                self._gateways.failed(self._channel, error)
                # Before `run` tries again it settles the token, which frees locks at once, but not what was taken.
                may_stay = requests[-1].HasField("take") or (requests[-1].HasField("lock") and not self._token)
                if stream.has_sent and may_stay:
                    self._copy_left_at = now()
                    self._copy_keys.update(one.key for request in requests for one in request.lock.keys)
                    self._copy_keys.update(request.take.key for request in requests if request.HasField("take"))
                    _offer_only_the_first(requests)
            raise
        self._answered = True
        self._note_what_may_stay(requests, answers[-1])
        return answers

    def _note_what_may_stay(self, requests: list[pb.Request], answer: pb.Response) -> None:
        is_cut_off = not _CUT_OFF.isdisjoint((answer.error.kind, answer.ended.kind))
        self._was_cut_off |= is_cut_off
        if requests[-1].HasField("take") and (is_cut_off or not answer.HasField("error")):
            self._beyond_settling.add(requests[-1].take.key)
        if is_cut_off and not self._token:
            self._beyond_settling.update(one.key for request in requests for one in request.lock.keys)

    async def _check_channel(self, channel: Channel, seconds: float) -> float:
        """Says how much of the time that has used up."""
        began = now()
        try:
            await channel.check(seconds)
        except errors.Unavailable as error:
            self._gateways.failed(channel, error)
            self._check_not_ended_meanwhile()
            raise
        self._check_not_ended_meanwhile()
        return min(now() - began, seconds / 2)

    def _check_not_ended_meanwhile(self) -> None:
        if self._finished:
            raise errors.RolledBack("the transaction was ended during this call", transient=False) from None

    def _with_writes(self, call: pb.Request) -> list[pb.Request]:
        """The messages for a call and the buffered writes, each small enough for the gateway."""
        writes, self._writes = self._writes, []
        self._writes_sent += len(writes)
        requests = [pb.Request(writes=part) for part in _in_parts(writes, pb.Write.ByteSize)]
        if call.lock.ByteSize() > _CHUNK_BYTES:
            parts = _in_parts(call.lock.keys, pb.LockKey.ByteSize)
            requests += [pb.Request(lock=pb.Lock(keys=part, more=True)) for part in parts]
            requests.append(pb.Request())
            call.lock.ClearField("keys")
        requests[-1].MergeFrom(call)
        return requests

    def _check_open(self) -> None:
        if self._detached:
            raise errors.Detached("the transaction has been detached, and only its handle can resume it")
        if self._in_doubt:
            raise errors.CommitUnknown(self._token)
        if self._may_have_committed:
            raise errors.Invalid("the transaction has ended: it has committed")
        if self._failure is not None:
            raise self._failure
        if self._finished:
            raise errors.Invalid("the transaction has ended")
        if self._busy:
            raise errors.Invalid("a transaction takes one call at a time")

    def _interrupt(self) -> None:
        """The application has given a call up, and so cannot know what it has locked or taken, even if it has ended."""
        if not self._finished and not self._may_have_committed:
            self._failure = self._failure or self._rolled_back("a call was interrupted")
            if self._stream is not None:
                self._on_drop()

    def _finish(self) -> None:
        self._finished = True
        self._failure = None
        if self._stream is not None:
            self._on_drop()
