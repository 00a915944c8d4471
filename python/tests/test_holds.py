"""Holds that are handed on, shown and ended."""

import asyncio
import subprocess
import time

import pytest
from conftest import BINARY, Cluster, Gateway, Spawn

import leasehold


def test_a_hold_outlives_its_gateway_and_its_resumer_keeps_it(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str
) -> None:
    gateway = Gateway(spawn, cluster.endpoints)
    with leasehold.Client(gateway.address, name="ann", lease=2) as first, first.transaction() as txn:
        txn.lock([key + "seat"])
        txn.put(key + "seat", "ann")
        handle = txn.detach(60)
        with pytest.raises(leasehold.Detached):
            txn.commit()
    gateway.process.kill()

    with db.resume(handle) as resumed:
        with pytest.raises(leasehold.AlreadyResumed) as rival:
            db.resume(handle)
        with pytest.raises(leasehold.LockTimeout) as timeout:
            db.transaction().lock([key + "other", key + "seat"], wait=3)
        (lock,) = cluster.locks(key + "seat")
        assert not rival.value.transient
        assert not resumed.lease_lost
        assert timeout.value.keys == [f"{key}seat".encode()]
        assert (timeout.value.holder, timeout.value.holder_name) == (lock["holder"], "ann")
        assert db.held(prefix=key + "s") == timeout.value.keys
    assert db.get(key + "seat") == b"ann"
    with pytest.raises(leasehold.AlreadyCommitted):
        db.resume(handle)
    with pytest.raises(leasehold.Invalid):
        db.resume(handle[:-1])


def test_a_hold_that_nobody_resumes_is_handed_on(cluster: Cluster, key: str) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway, lease=600) as db:
            seats = [f"{key}{seat}" for seat in range(8)]
            async with db.transaction() as txn:
                await txn.lock(seats)
                handle = await txn.detach(0.2)
            await db.run(lambda txn: txn.lock(seats))
            with pytest.raises(leasehold.Expired):
                await db.resume(handle)

    asyncio.run(main())


def test_run_does_not_repeat_what_was_ended_on_purpose(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    def aborted(txn: leasehold.Transaction) -> None:
        attempts.append("aborted")
        txn.lock([key])
        subprocess.run([BINARY, "abort", key, "--endpoints", cluster.endpoints], check=True)

    def slow(txn: leasehold.Transaction) -> None:
        attempts.append("slow")
        txn.lock([key])
        time.sleep(1.1)

    attempts: list[str] = []
    with pytest.raises(leasehold.RolledBack, match="operator"):
        db.run(aborted)
    with leasehold.Client(cluster.gateway, max_hold=1) as strict, pytest.raises(leasehold.Expired, match="max_hold"):
        strict.run(slow)
    assert attempts == ["aborted", "slow"]
