"""What transactions read, write and raise."""

import asyncio
import contextlib
import gc
import math
import tracemalloc
from collections.abc import Iterator
from typing import Any

import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, eventually

import leasehold


def test_a_forgotten_transaction_frees_its_locks(db: leasehold.Client, cluster: Cluster, key: str) -> None:
    db.transaction(lease=600).lock([key])
    gc.collect()
    eventually(lambda: cluster.locks(key) == [])


@pytest.mark.parametrize("size", [2**20 + 1, 20 * 2**20])
def test_a_value_over_the_limit_commits_nothing(db: leasehold.Client, key: str, size: int) -> None:
    with pytest.raises(leasehold.Invalid), db.transaction() as txn:
        txn.put(key + "small", "1")
        txn.put(key + "large", bytes(size))
        with pytest.raises(leasehold.Invalid):
            txn.get(key)
    assert db.get(key + "small") is None


def test_misuse_is_named(db: leasehold.Client, key: str) -> None:
    with pytest.raises(leasehold.Invalid, match="lease"):
        db.transaction(lease=0).get(key)
    with pytest.raises(leasehold.Invalid, match="token"):
        db.outcome("nonsense")
    with pytest.raises(TypeError, match="integer"):
        db.transaction().skip_locked([key], None)  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="handle"):
        db.resume(None)  # type: ignore[arg-type]
    for amount in 2**63, 1.5, "1":
        with pytest.raises((leasehold.Invalid, TypeError), match="integer"):
            db.add(key, amount)  # type: ignore[arg-type]
    with db.transaction() as txn:
        for call, keys in (txn.lock, key), (txn.unlock, key), (txn.lock_first, [key, key]):
            with pytest.raises(TypeError, match="list of keys"):
                call(keys)
        txn.put(key, "ann")
    assert db.get(key) == b"ann"
    with pytest.raises(leasehold.Invalid, match="has ended"):
        txn.put(key, "late")


def test_lock_does_not_drop_expectations(db: leasehold.Client, key: str) -> None:
    db.put(key, "ann")
    with db.transaction() as txn, pytest.raises(leasehold.Invalid, match="lock_if"):
        txn.lock({key: leasehold.ABSENT})


@pytest.mark.parametrize("style", ["threads", "asyncio"])
def test_a_generator_may_reuse_what_it_yields(cluster: Cluster, db: leasehold.Client, key: str, style: str) -> None:
    def reusing(*texts: str) -> Iterator[Any]:
        buffer = bytearray()
        for text in texts:
            buffer[:] = text.encode()
            yield buffer

    def windows() -> Iterator[list[str]]:
        window = [key + "c"]
        for seat in "def":
            window[:] = window[-1], key + seat
            yield window

    async def call(txn: Any, name: str, argument: object) -> Any:
        result = getattr(txn, name)(argument)
        return await result if style == "asyncio" else result

    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as app:
            txn = app.transaction(lease=600) if style == "asyncio" else db.transaction(lease=600)
            assert await call(txn, "lock_first", windows()) == 0
            assert db.held(prefix=key) == [f"{key}c".encode(), f"{key}d".encode()]
            assert await call(txn, "batch_get", reusing(key + "a", key + "b")) == [b"ann", None]
            assert await call(txn, "lock_first", ({key + "a": owner} for owner in reusing("bob", "ann"))) == 1

    db.put(key + "a", "ann")
    eventually(lambda: cluster.locks(key) == [])
    asyncio.run(main())


def test_a_client_without_a_time_limit_gets_outcomes(cluster: Cluster) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway, timeout=math.inf) as db, asyncio.timeout(30):
            async with db.transaction() as txn:
                token = await txn.token()
            assert await db.outcome(token) is leasehold.Outcome.COMMITTED

    asyncio.run(main())


def test_asyncio_holds_many_transactions_open_and_cancels_cleanly(cluster: Cluster, key: str) -> None:
    async def increment(txn: leasehold.aio.Transaction) -> int:
        [value] = await txn.lock([key])
        txn.put(key, str(int(value or 0) + 1))
        return int(value or 0)

    async def main() -> None:
        # The last in line waits for 299 commits.
        async with leasehold.aio.Client(cluster.gateway, lock_wait=600) as db:
            assert sorted(await asyncio.gather(*(db.run(increment) for _ in range(300)))) == list(range(300))
            assert await db.get(key) == b"300"

            async with db.transaction() as holder:
                await holder.lock([key])
                txn = db.transaction(lease=600)
                await txn.lock([key + "mine"])
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(txn.lock([key]), 0.2)
                assert await holder.lock([key + "mine"], wait=5) == [None]
                with pytest.raises(leasehold.RolledBack):
                    await txn.commit()

    asyncio.run(main())


def test_scan_iter_keeps_one_page_and_allows_calls_between_rows(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    keys = [f"{key}{index:04}".encode() for index in range(2100)]
    with db.transaction() as txn:
        for index, one in enumerate(keys):
            txn.put(one, bytes(2**20 if index < 40 else 1))

    async def with_asyncio() -> list[bytes]:
        async with leasehold.aio.Client(cluster.gateway) as db, db.transaction() as txn:
            return [one async for one, _ in txn.scan_iter(keys[40], keys[-1])]

    assert asyncio.run(with_asyncio()) == keys[40:-1]
    with db.transaction() as txn:
        tracemalloc.start()
        assert [one for one, _ in txn.scan_iter(prefix=key)] == keys
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak < 25 * 2**20
        db.delete(keys[1500])
        for limit in 0, 1024, 1500:
            assert [one for one, _ in txn.scan_iter(keys[40], prefix=key, limit=limit)] == keys[40 : 40 + limit]
        assert [txn.get(one) for one, _ in txn.scan_iter(keys[-2], prefix=key)] == [b"\0", b"\0"]
    assert db.get(keys[1500]) is None


@pytest.mark.parametrize("lost", ["requests", "replies"])
def test_a_block_settles_a_commit_that_was_given_up(
    cluster: Cluster, db: leasehold.Client, key: str, lost: str
) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app, app.transaction() as txn:
            await txn.lock([key])
            txn.put(key, "ann")
            getattr(proxy, lost).clear()
            commit = asyncio.create_task(txn.commit())
            await asyncio.to_thread(
                eventually, lambda: txn._state.name == "IN_DOUBT" and (lost == "requests" or db.get(key))
            )
            commit.cancel()
            await asyncio.wait([commit])
            await asyncio.to_thread(db.settle, txn._link.token)
            proxy.heal()

    ending = pytest.raises(leasehold.RolledBack) if lost == "requests" else contextlib.nullcontext()
    with Proxy(cluster.gateway) as proxy, ending:
        asyncio.run(main())
    assert db.get(key) == (None if lost == "requests" else b"ann")
