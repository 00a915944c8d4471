"""Client for Leasehold, a transactional key-value store whose row locks are leases.

    with leasehold.Client("127.0.0.1:7500") as db, db.transaction() as txn:
        txn.lock_if({"seat/{show42}/A-17": leasehold.ABSENT})
        txn.put("seat/{show42}/A-17", "ann")

`leasehold.aio` has the same for asyncio.
"""

from leasehold import aio
from leasehold._blocking import Client, Snapshot, Transaction, Watch
from leasehold._snapshot import NamedSnapshot
from leasehold._values import ABSENT, ANY, Data, Expect, FoundHold, Outcome, Waited
from leasehold._watch import Committed
from leasehold.errors import (
    AlreadyCommitted,
    AlreadyResumed,
    CommitUnknown,
    Conflict,
    Damaged,
    Deadlock,
    Detached,
    DiskFull,
    Error,
    Expired,
    Forbidden,
    HandleReplaced,
    Incompatible,
    Insufficient,
    Invalid,
    Locked,
    LockTimeout,
    Overloaded,
    RolledBack,
    TooOld,
    Unavailable,
    Unexpected,
)

__all__ = [
    "ABSENT",
    "ANY",
    "AlreadyCommitted",
    "AlreadyResumed",
    "Client",
    "CommitUnknown",
    "Committed",
    "Conflict",
    "Damaged",
    "Data",
    "Deadlock",
    "Detached",
    "DiskFull",
    "Error",
    "Expect",
    "Expired",
    "Forbidden",
    "FoundHold",
    "HandleReplaced",
    "Incompatible",
    "Insufficient",
    "Invalid",
    "LockTimeout",
    "Locked",
    "NamedSnapshot",
    "Outcome",
    "Overloaded",
    "RolledBack",
    "Snapshot",
    "TooOld",
    "Transaction",
    "Unavailable",
    "Unexpected",
    "Waited",
    "Watch",
    "aio",
]
