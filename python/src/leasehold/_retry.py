"""When `run` tries again.

Invariant: work runs again only if its last attempt is known not to have committed, and was not ended on purpose.
"""

import asyncio
import contextlib
import math
import random

from leasehold import errors
from leasehold._transaction import Transaction


class Retries:
    def __init__(self, attempts: int) -> None:
        self._attempts = attempts
        self._failures = 0
        self.contested: set[bytes] = set()
        """The keys to lock first, so that the next attempt waits in line and does not conflict again."""
        self._copy = -math.inf, set[bytes]()

    def begin(self, txn: Transaction) -> None:
        """An earlier attempt that was cut off may still hold rows."""
        txn._copy_left_at, txn._copy_keys = self._copy

    async def prepare(self, txn: Transaction, error: errors.Error) -> bool:
        """Waits until the next attempt may begin. False if there must be none."""
        self._copy = txn._copy_for_next_attempt()
        if txn._may_have_committed or txn._detached:
            error.transient = False
        while error.transient and (failures := self._failures + 1) < self._attempts:
            self._failures = failures
            if isinstance(error, errors.Conflict):
                self.contested.update(error.keys)
            else:
                await asyncio.sleep(random.uniform(0, 0.002 * 2 ** min(failures, 9)))
            # An answer that does not come costs an attempt.
            with contextlib.suppress(errors.Unavailable, errors.Overloaded):
                await txn._check_not_ended_on_purpose()
                return True
        return False
