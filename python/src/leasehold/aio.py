"""The client for asyncio.

The application's event loop answers the pings, so one that is blocked for a whole lease loses its locks.
"""

import os
from collections.abc import Awaitable, Callable, Iterable
from typing import Self, TypeVar

from leasehold import errors
from leasehold._gateways import Gateways, endpoints_of
from leasehold._retry import Retries
from leasehold._snapshot import At, NamedSnapshot, OpenSnapshots, Snapshot, snapshot_of
from leasehold._stream import now
from leasehold._transaction import Transaction
from leasehold._values import Data, FoundHold, Outcome, add_of, delete_of, encode, milliseconds, put_of, scan_of
from leasehold._watch import Watch, subscription_of
from leasehold.v1 import gateway_pb2 as pb

__all__ = ["Client", "Snapshot", "Transaction", "Watch"]

T = TypeVar("T")


def _check(answer: pb.Available | pb.FoundHold) -> None:
    if answer.HasField("error"):
        raise errors._from_message(answer.error)


class Client:
    """Like `leasehold.Client`. It belongs to the event loop of its first call, until that loop is closed."""

    def __init__(
        self,
        gateways: str | Iterable[str] | None = None,
        *,
        name: str = "",
        lease: float = 5.0,
        lock_wait: float = 30.0,
        max_hold: float | None = None,
        timeout: float = 10.0,
        tls: str | os.PathLike[str] | None = None,
    ) -> None:
        self._gateways = Gateways(endpoints_of(gateways, tls), timeout)
        self._name, self._lease, self._lock_wait, self._max_hold = name, lease, lock_wait, max_hold
        self._snapshots = OpenSnapshots()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def transaction(
        self,
        *,
        name: str | None = None,
        lease: float | None = None,
        pinned: bool = False,
        max_hold: float | None = None,
        serializable: bool = False,
        traceparent: str | None = None,
    ) -> Transaction:
        """Sends nothing until its first call. With `serializable`, the commit fails if what it has read has changed."""
        name, lease = self._name if name is None else name, self._lease if lease is None else lease
        max_hold = self._max_hold if max_hold is None else max_hold
        options = pb.Options(
            name=name,
            # To the gateway, zero would mean the default.
            lease_ms=max(milliseconds(lease), 1),
            lock_wait_ms=milliseconds(self._lock_wait),
            max_hold_ms=None if max_hold is None else milliseconds(max_hold),
            pinned=pinned,
            serializable=serializable,
            traceparent=traceparent,
        )
        return Transaction(self._gateways, options)

    async def resume(self, handle: str, *, serializable: bool = False, traceparent: str | None = None) -> Transaction:
        """Takes over a detached transaction. Meanwhile others raise `AlreadyResumed`, and should try again later.

        Unless it commits, rolls back or detaches, the hold is given back and the handle works again.
        """
        return await self.transaction(serializable=serializable, traceparent=traceparent)._resume(handle)

    async def run(
        self,
        work: Callable[[Transaction], Awaitable[T]],
        *,
        attempts: int = 10,
        serializable: bool = False,
        traceparent: str | None = None,
    ) -> T:
        """Runs `work` and commits, again after transient errors, but never after `CommitUnknown`."""
        retries = Retries(attempts)
        while True:
            try:
                async with self.transaction(serializable=serializable, traceparent=traceparent) as txn:
                    if retries.has_failed:
                        await retries.follow(txn)
                    return await work(txn)
            except errors.Error as error:
                if not await retries.prepare(txn, error):
                    raise

    async def get(self, key: Data) -> bytes | None:
        """Reads the latest committed value."""
        async with self.transaction() as txn:
            return await txn.get(key)

    async def snapshot(self, at: At = None, *, cluster: str | None = None) -> Snapshot:
        """The committed state now, or `at` a timestamp, a time with a zone, or the name of a snapshot that is kept.

        A restored cluster takes a timestamp only with its `cluster`, or while this client has a snapshot open there.
        """
        call = snapshot_of(at)
        self._snapshots.name_cluster(call, call.timestamp, cluster)
        # It has no locks, so a pause need not end it.
        reader = self.transaction(lease=600)
        return Snapshot(reader, (await reader._call(pb.Request(snapshot=call)))[0], self._snapshots)

    async def snapshots(self) -> list[NamedSnapshot]:
        """Those that have been given a name."""
        listed = (await self._gateways.ask("ListSnapshots", pb.Empty(), pb.NamedSnapshots)).snapshots
        return [NamedSnapshot(it.name, it.timestamp, it.age_ms / 1000, it.left_ms / 1000, it.lost) for it in listed]

    async def drop_snapshot(self, name: str) -> bool:
        """Says whether there was one of that name."""
        request = pb.DropSnapshotRequest(name=name)
        listed = await self._gateways.ask("ListSnapshots", pb.Empty(), pb.NamedSnapshots)
        if listed.HasField("heard"):
            request.heard = listed.heard
        for snapshot in listed.snapshots:
            if snapshot.name == request.name:
                # So a copy that a gateway completes late undoes no later `keep`.
                request.timestamp = snapshot.timestamp
                return (await self._gateways.ask("DropSnapshot", request, pb.SnapshotDropped)).existed
        return False

    async def extend(self, handle: str, ttl: float) -> float:
        """Keeps a detached transaction for at least `ttl` seconds from now, at most a day, under the same handle.

        Gives the seconds that are sure to be left. Those are well under `ttl` only if its `max_hold` ends sooner, or
        answers are slow.
        """
        return await self._gateways.extend(pb.ExtendHoldRequest(handle=handle, ttl_ms=milliseconds(ttl)))

    async def find_hold(self, key: Data) -> FoundHold | None:
        """The open hold that publishes the key. After its end, or once it has withdrawn the row, `None`."""
        began = now()
        found = await self._gateways.ask("FindHold", pb.FindHoldRequest(key=encode(key)), pb.FoundHold, check=_check)
        left = max(began + found.left_ms / 1000 - now(), 0.0)
        return FoundHold(found.value, left, found.handle) if found.HasField("value") else None

    async def available(self, key: Data) -> int:
        """What a new transaction could `take` from a counter now: its value, less all that is reserved."""
        request = pb.GetAvailableRequest(key=encode(key))
        return (await self._gateways.ask("GetAvailable", request, pb.Available, check=_check)).amount

    async def held(
        self, start: Data = b"", end: Data | None = None, *, prefix: Data | None = None, limit: int | None = None
    ) -> list[bytes]:
        """The keys of a range, as in `scan`, that are locked. For a seat map, ask this first and scan afterwards."""
        async with self.transaction() as txn:
            return await txn._held(scan_of(start, end, prefix, limit))

    async def watch(
        self,
        start: Data = b"",
        end: Data | None = None,
        *,
        prefix: Data | None = None,
        since: str | int | None = None,
        cluster: str | None = None,
        part: int = 0,
        parts: int = 1,
        name: str | None = None,
        keep: float | None = None,
        manual_ack: bool = False,
    ) -> Watch:
        """The commits to a range, as in `scan`: from now, or `since` a cursor or a timestamp.

        A timestamp may need its `cluster`, as in `snapshot`.

        Consumers that each take one `part` of `parts` share the transactions, and order holds only within a share.

        The cluster remembers how far a consumer with a `name` has come, and without `since` it goes on from there. Its
        history is kept until it is `keep` seconds behind, or a day. Asking for more acknowledges all that came before,
        unless `manual_ack` leaves that to `Watch.acknowledge`.
        """
        settings = subscription_of(scan_of(start, end, prefix, None), since, part, parts, name, keep)
        self._snapshots.name_cluster(settings, settings.after, cluster)
        settings.manual_ack = bool(name and manual_ack)
        if name:
            await self._gateways.flush_bookmarks(name)
        watch = Watch(self._gateways, settings)
        await watch._fill()
        return watch

    async def put(self, key: Data, value: Data, *, ttl: float | None = None) -> None:
        """Writes one row in a transaction of its own."""
        await self._write(put_of(key, value, ttl))

    async def delete(self, key: Data) -> None:
        """Deletes one row in a transaction of its own."""
        await self._write(delete_of(key))

    async def add(self, key: Data, amount: int) -> None:
        """Adds to one counter in a transaction of its own."""
        await self._write(add_of(key, amount))

    async def outcome(self, token: str) -> Outcome:
        """What became of a transaction, whichever client ran it."""
        return Outcome((await self._gateways.outcome(token, settle=False)).state)

    async def settle(self, token: str) -> Outcome:
        """Like `outcome`, but rolls an undecided transaction back, so the answer is final."""
        return Outcome((await self._gateways.outcome(token, settle=True)).state)

    async def close(self) -> None:
        """Open transactions are rolled back."""
        await self._gateways.close()

    async def _write(self, write: pb.Write) -> None:
        async def work(txn: Transaction) -> None:
            txn._write(write)

        await self.run(work)
