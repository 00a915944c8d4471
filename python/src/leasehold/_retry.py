"""When `run` tries again.

Invariant: work runs again only if its last attempt is known not to have committed.
"""

import random

from leasehold import errors
from leasehold._transaction import Transaction


class Retries:
    def __init__(self, attempts: int) -> None:
        self._attempts = attempts
        self._failures = 0
        self.contested: set[bytes] = set()
        """The keys to lock first, so that the next attempt waits in line and does not conflict again."""

    def delay_after(self, txn: Transaction, error: errors.Error) -> float:
        """Seconds to wait before the next attempt. Raises `error` if there must be none."""
        self._failures += 1
        if not error.transient or txn._may_have_committed or txn._detached or self._failures >= self._attempts:
            raise error
        if isinstance(error, errors.Conflict):
            self.contested.update(error.keys)
            return 0.0
        return random.uniform(0, 0.002 * 2 ** min(self._failures, 9))
