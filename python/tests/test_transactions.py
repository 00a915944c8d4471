"""What transactions read, write and raise."""

import asyncio
import concurrent.futures
import contextlib
import gc
import math
import tracemalloc

import pytest
from conftest import Cluster, eventually
from proxy import Proxy

import leasehold
from leasehold import ABSENT, ANY


def test_reads_see_a_snapshot_and_their_own_writes(db: leasehold.Client, key: str) -> None:
    db.put(key + "a", "old")
    db.put(key + "b", "doomed")
    with db.transaction() as txn:
        start = txn.start_ts()
        db.put(key + "a", "new")
        txn.delete(key + "b")
        txn.put(key + "c", b"")
        assert txn.batch_get([key + "c", key + "b", key + "a"]) == [b"", None, b"old"]
        assert txn.scan(prefix=key) == [(f"{key}a".encode(), b"old"), (f"{key}c".encode(), b"")]
        assert txn.start_ts() == start
        assert (txn.commit() or 0) > start
    assert [db.get(key + one) for one in "abc"] == [b"new", None, b""]


def test_keys_larger_than_a_grpc_message(db: leasehold.Client, key: str) -> None:
    keys = [f"{key}/{number:04000}" for number in range(4500)]
    db.put(keys[-1], "last")
    expected = [None] * 4499 + [b"last"]
    with db.transaction() as txn:
        assert txn.batch_get(keys) == expected
        assert txn.lock(keys) == expected
        with db.transaction() as rival:
            assert rival.skip_locked([*keys, key], 2) == [(key.encode(), None)]


def test_rows_and_writes_larger_than_a_grpc_message(db: leasehold.Client, key: str) -> None:
    rows = [(f"{key}big/{index:02}".encode(), bytes([index]) * 2**20) for index in range(20)]
    rows += [(f"{key}small/{index:04}".encode(), b"\xff") for index in range(3000)]
    with db.transaction() as txn:
        for row in rows:
            txn.put(*row)
    with db.transaction() as txn:
        assert txn.scan(prefix=key) == rows
        assert txn.scan(key + "small/", limit=1500) == rows[20:1520]
        assert txn.lock([row[0] for row in rows]) == [row[1] for row in rows]


def test_an_exception_rolls_back(db: leasehold.Client, cluster: Cluster, key: str) -> None:
    with pytest.raises(ZeroDivisionError), db.transaction(name="ann") as txn:
        txn.lock([key])
        assert [lock["name"] for lock in cluster.locks(key)] == ["ann"]
        txn.put(key, str(1 / 0))
    with db.transaction() as txn:
        assert txn.lock([key], wait=0) == [None]


def test_a_forgotten_transaction_frees_its_locks(db: leasehold.Client, cluster: Cluster, key: str) -> None:
    db.transaction(lease=600).lock([key])
    gc.collect()
    eventually(lambda: cluster.locks(key) == [])


def test_a_refused_lock_call_leaves_the_transaction_usable(db: leasehold.Client, key: str) -> None:
    held, sold, free = key + "held", key + "sold", key + "free"
    db.put(sold, "ann")
    with db.transaction() as other, db.transaction() as txn:
        other.lock([held])
        with pytest.raises(leasehold.Locked) as locked:
            txn.lock([free, held], wait=0)
        with pytest.raises(leasehold.Unexpected) as unexpected:
            txn.lock_if({sold: ABSENT})
        assert locked.value.keys + unexpected.value.keys == [held.encode(), sold.encode()]
        assert txn.skip_locked({held: ANY, sold: ABSENT, free: ABSENT}, limit=2) == [(free.encode(), None)]
        assert txn.lock_if({sold: "ann"}) == [b"ann"]
        txn.put(sold, "bob")
    assert db.get(sold) == b"bob"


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
    with db.transaction() as txn, pytest.raises(TypeError, match="list of keys"):
        txn.lock(key)
    with pytest.raises(leasehold.Invalid, match="has ended"):
        txn.put(key, "late")


def test_a_harmless_read_is_refreshed_unless_pinned(db: leasehold.Client, key: str) -> None:
    with db.transaction() as txn, db.transaction(pinned=True) as pinned:
        assert txn.get(key + "price") is None and pinned.get(key + "price") is None
        db.put(key + "sold", "1")
        with pytest.raises(leasehold.Conflict):
            pinned.lock([key + "sold"])
        assert txn.lock([key + "sold"]) == [b"1"]


def test_run_retries_conflicts_until_every_increment_counts(db: leasehold.Client, key: str) -> None:
    def increment(txn: leasehold.Transaction) -> int:
        value = int(txn.get(key) or 0) + 1
        txn.put(key, str(value))
        return value

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(lambda _: db.run(increment), range(80))) == list(range(1, 81))


def test_run_does_not_repeat_work_that_committed_by_itself(db: leasehold.Client, key: str) -> None:
    runs = []

    def work(txn: leasehold.Transaction) -> None:
        runs.append(1)
        txn.put(key, "once")
        txn.commit()
        raise leasehold.Unavailable("from some later call")

    with pytest.raises(leasehold.Unavailable) as later:
        db.run(work)
    assert (runs, later.value.transient) == ([1], False)


def test_a_second_commit_gives_the_result_of_the_first(db: leasehold.Client, key: str) -> None:
    empty, winner, loser = db.transaction(), db.transaction(), db.transaction()
    for txn in winner, loser:
        txn.put(key, txn.get(key) or "mine")
    assert winner.commit() == winner.commit() is not None
    assert empty.commit() is empty.commit() is None
    for _ in range(2):
        with pytest.raises(leasehold.Conflict) as conflict:
            loser.commit()
        assert conflict.value.keys == [key.encode()]


def test_a_client_without_a_time_limit_gets_outcomes(cluster: Cluster) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway, timeout=math.inf) as db, asyncio.timeout(30):
            async with db.transaction() as txn:
                token = await txn.token()
            assert await db.outcome(token) is leasehold.Outcome.COMMITTED

    asyncio.run(main())


def test_asyncio_holds_many_transactions_open_and_cancels_cleanly(cluster: Cluster, key: str) -> None:
    async def increment(txn: leasehold.aio.Transaction) -> None:
        [value] = await txn.lock([key])
        txn.put(key, str(int(value or 0) + 1))

    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as db:
            await asyncio.gather(*(db.run(increment) for _ in range(300)))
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


def test_a_closed_client_has_freed_its_locks_and_refuses_more(cluster: Cluster, key: str) -> None:
    with leasehold.Client(cluster.gateway, lease=600) as db:
        txn = db.transaction()
        txn.lock([key])
    eventually(lambda: cluster.locks(key) == [])
    assert txn.lease_lost
    with pytest.raises(leasehold.Invalid, match="closed"):
        db.get(key)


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


def test_counters_are_shared_and_survive_a_detach(db: leasehold.Client, key: str) -> None:
    db.add(key, 5)
    ann, bob = db.transaction(), db.transaction()
    ann.take(key, 3)
    ann.add(key + "sold", 3)
    with pytest.raises(leasehold.Insufficient) as refused:
        bob.take(key, 3)
    assert (refused.value.keys, refused.value.transient) == ([key.encode()], False)
    bob.take(key, 2)
    assert bob.get(key) == b"3"
    bob.rollback()
    db.resume(ann.detach(30)).commit()
    assert [db.get(key), db.get(key + "sold")] == [b"2", b"3"]

    for amount in 2**63, 1.5, "1":
        with pytest.raises((leasehold.Invalid, TypeError), match="integer"):
            db.add(key, amount)  # type: ignore[arg-type]
    with pytest.raises(leasehold.Invalid, match="negative"):
        db.transaction().take(key, -1)


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_block_does_not_end_well_after_its_commit_failed(db: leasehold.Client, key: str, gives_up: bool) -> None:
    with contextlib.nullcontext() if gives_up else pytest.raises(leasehold.Conflict), db.transaction() as txn:
        txn.put(key, txn.get(key) or "mine")
        db.put(key, "rival")
        with pytest.raises(leasehold.Conflict):
            txn.commit()
        if gives_up:
            txn.rollback()
    assert db.get(key) == b"rival"


def test_run_does_not_end_well_after_its_work_hid_a_failed_commit(db: leasehold.Client, key: str) -> None:
    def work(txn: leasehold.Transaction) -> None:
        if (count := txn.get(key)) is None:
            db.put(key, "10")
        txn.put(key, str(int(count or 0) + 1))
        with contextlib.suppress(leasehold.Error):
            txn.commit()

    db.run(work)
    assert db.get(key) == b"11"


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
