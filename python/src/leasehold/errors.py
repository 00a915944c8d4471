"""One exception for each way that a call can fail.

Do a transaction's work again only if its error is `transient`, or its commit failed with another than `CommitUnknown`.
"""

from collections.abc import Iterable

from leasehold.v1 import gateway_pb2 as pb


class Error(Exception):
    """The base of all the others."""

    transient = False
    """Running the transaction again is safe, and may well succeed."""

    _retry: pb.Retry | None = None

    def __init__(self, message: str, keys: Iterable[bytes] = (), *, transient: bool | None = None) -> None:
        super().__init__(message)
        if transient is not None:
            self.transient = transient
        self.holder: str | None = None
        """For `Locked` and `LockTimeout`: the transaction that was in the way, as `leasehold locks` shows it."""
        self.holder_name: str | None = None
        self.keys = list(keys)
        """The rows at fault, for `Locked`, `LockTimeout`, `Unexpected`, `Insufficient` and `Conflict`."""


class Invalid(Error):
    """The request breaks a limit or makes no sense."""


class Locked(Error):
    """A lock call that would not wait met another holder."""


class LockTimeout(Error):
    """The wait for a lock timed out."""


class Unexpected(Error):
    """A row is not what `lock_if` expected."""


class Insufficient(Error):
    """A `take` could bring a counter below zero, or a negative `add` below what others have reserved."""


class Conflict(Error):
    """A row changed after a start timestamp that cannot move."""

    transient = True


class Deadlock(Error):
    """The lock call was part of a cycle. The transaction keeps its earlier locks."""

    transient = True


class RolledBack(Error):
    """The transaction has lost its locks and can never commit.

    Not transient after an abort or its `max_hold`, or if it is a hold.
    """

    transient = True


class Expired(RolledBack):
    """The transaction's lease ran out, or its `max_hold`."""


class Overloaded(Error):
    """The store refuses new work."""

    transient = True


class DiskFull(Error):
    """Most of a shard's disks are full. Reads, deletions and the transactions that had begun go on."""


class Unavailable(Error):
    """A gateway or a shard did not answer. Not transient if the client is set up wrongly, or asked for an outcome."""

    transient = True


class TooOld(Error):
    """The timestamp or outcome is older than the history that the store keeps."""


class Damaged(Error):
    """The row, which is in `keys`, is damaged on every replica that answers."""


class Forbidden(Error):
    """The certificate does not allow the call, or the nodes refuse the gateway's."""


class Incompatible(Error):
    """The nodes are of another cluster or version than the gateway."""


class Detached(Error):
    """The transaction has been detached, and only its handle can resume it."""


class AlreadyResumed(Error):
    """Another has resumed the handle, and may yet commit the transaction or give it back. Try again later."""

    transient = True


class AlreadyCommitted(AlreadyResumed):
    """Another has resumed the handle, and has committed the transaction."""

    transient = False


class HandleReplaced(AlreadyResumed):
    """Another has resumed the handle and detached the transaction again. Only the handle that it got works."""

    transient = False


class CommitUnknown(Error):
    """The commit may have happened. Ask `Client.outcome(error.token)` before doing the work again.

    Or a detach that publishes may have, which `Client.find_hold` tells.
    """

    def __init__(self, token: str, why: str = "") -> None:
        super().__init__(token)
        self.token, self._why = token, why and f" ({why})"

    def __str__(self) -> str:
        return f"the commit's outcome is unknown{self._why}; ask for the outcome of {self.token}"


_KINDS: dict[str, type[Error]] = {
    "invalid": Invalid,
    "locked": Locked,
    "lock_timeout": LockTimeout,
    "unexpected": Unexpected,
    "insufficient": Insufficient,
    "conflict": Conflict,
    "deadlock": Deadlock,
    "rolled_back": RolledBack,
    "expired": Expired,
    "overloaded": Overloaded,
    "unavailable": Unavailable,
    "disk_full": DiskFull,
    "too_old": TooOld,
    "already_resumed": AlreadyResumed,
    "committed": AlreadyCommitted,
    "replaced": HandleReplaced,
    "detached": Detached,
    "damaged": Damaged,
    "forbidden": Forbidden,
    "incompatible": Incompatible,
}


def _from_message(error: pb.Error) -> Error:
    raised = _KINDS.get(error.kind, Error)(error.message, error.keys, transient=error.transient)
    raised.holder = error.holder.transaction or None
    raised.holder_name = error.holder.name if error.holder.HasField("name") else None
    raised._retry = error.retry if error.HasField("retry") else None
    return raised
