"""Carries what one attempt of `run` was told to the next. The gateway decides whether that may begin."""

import asyncio
import random

from leasehold import errors
from leasehold._transaction import Transaction
from leasehold.v1 import gateway_pb2 as pb


class Retries:
    def __init__(self, attempts: int) -> None:
        self._attempts, self._failures = attempts, 0
        self._last: pb.Options | None = None
        self._rerun = pb.Rerun()

    @property
    def has_failed(self) -> bool:
        return self._last is not None

    async def follow(self, txn: Transaction) -> None:
        """Comes before the work, in every attempt but the first."""
        assert self._last is not None
        txn._link.options.run_id, txn._link.options.attempt = self._last.run_id, self._last.attempt
        if self._rerun.ByteSize():
            await txn._call(pb.Request(rerun=self._rerun))
            self._rerun.token = ""

    async def prepare(self, txn: Transaction, error: errors.Error) -> bool:
        """Waits until the next attempt may begin. False if there must be none."""
        error.transient &= txn._may_run_again
        self._failures += 1
        if not error.transient or self._failures >= self._attempts:
            return False
        self._last, self._rerun.token = txn._link.options, self._rerun.token or txn._link.token
        if error._retry is None:
            await asyncio.sleep(random.uniform(0, 0.002 * 2 ** min(self._failures, 9)))
        else:
            self._rerun.state = error._retry.state
            await asyncio.sleep(error._retry.after_ms / 1000)
        return True
