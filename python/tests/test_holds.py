"""Holds that are handed on, shown and ended."""

import asyncio
import concurrent.futures
import contextlib
import queue
import subprocess
import threading
import time
from typing import Any

import pytest
from conftest import BINARY, Cluster, Gateway, MeteredGateway, Spawn, eventually
from proxy import Proxy

import leasehold
from leasehold._channel import Channel
from leasehold._stream import Stream
from leasehold.v1 import gateway_pb2 as pb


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
        assert rival.value.transient
        assert not resumed.lease_lost
        assert timeout.value.keys == [f"{key}seat".encode()]
        assert (timeout.value.holder, timeout.value.holder_name) == (lock["holder"], "ann")
        assert db.held(prefix=key + "s") == timeout.value.keys
    assert db.get(key + "seat") == b"ann"
    with pytest.raises(leasehold.AlreadyCommitted):
        db.resume(handle)
    with pytest.raises(leasehold.Invalid):
        db.resume(handle[:-1])


def paid_hold(db: leasehold.Client, key: str, lease: float = 2) -> str:
    with db.transaction(lease=lease) as txn:
        txn.put(key, "ann")
        return txn.detach(60)


def test_an_extended_hold_keeps_its_handle_and_an_ended_one_is_not_transient(db: leasehold.Client, key: str) -> None:
    with db.transaction() as txn:
        txn.put(key, "ann")
        old = txn.detach(ttl=900)
    for handle, ttl in (old, 0), (old, 86_401), (old, -1), (old, float("inf")), (old[:-1], 60):
        with pytest.raises(leasehold.Invalid):
            db.extend(handle, ttl)
    assert 600 < db.extend(old, 1) <= 900
    with db.resume(old) as txn:
        assert 86_000 < db.extend(old, 86_400) <= 86_400
        new = txn.detach(ttl=60)
    with pytest.raises(leasehold.HandleReplaced) as replaced:
        db.extend(old, 60)
    db.resume(new).rollback()
    with pytest.raises(leasehold.RolledBack) as ended:
        db.extend(new, 60)
    assert (replaced.value.transient, ended.value.transient) == (False, False)


def test_only_a_commit_or_a_rollback_ends_a_hold(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    async def cancelled() -> None:
        async with leasehold.aio.Client(cluster.gateway) as other, asyncio.timeout(0.5), await other.resume(handle):
            await asyncio.sleep(60)

    handle = paid_hold(db, key)
    with pytest.raises(KeyError), db.resume(handle) as txn:
        txn.put(key, "half done")
        raise KeyError
    with pytest.raises(TimeoutError):
        asyncio.run(cancelled())
    with pytest.raises(leasehold.Invalid):
        db.resume(handle[:-32] + "0" * 32)
    db.resume(handle).commit()
    assert db.get(key) == b"ann"
    with pytest.raises(leasehold.Invalid):
        db.resume(handle[:-32] + "0" * 32)

    handle = paid_hold(db, key)
    db.resume(handle).rollback()
    with pytest.raises(leasehold.RolledBack):
        db.resume(handle)


@pytest.mark.parametrize("rolls_back", [False, True])
def test_a_resumer_whose_gateway_dies_goes_on_through_another(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, rolls_back: bool
) -> None:
    handle, gateways = paid_hold(db, key), [Gateway(spawn, cluster.endpoints) for _ in range(2)]
    with leasehold.Client([gateway.address for gateway in gateways]) as webhook:
        txn = webhook.resume(handle)
        used = webhook._inner._gateways.current().endpoint.address
        next(gateway for gateway in gateways if gateway.address == used).process.kill()
        if rolls_back:
            txn.rollback()
            assert db.held(prefix=key) == []
        else:
            with pytest.raises(leasehold.Unavailable):
                txn.commit()
            webhook.resume(handle).commit()
    assert db.get(key) == (None if rolls_back else b"ann")


@pytest.mark.parametrize("lost", ["requests", "replies"])
def test_a_second_detach_whose_answer_is_lost_leaves_one_handle_that_works(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch, lost: str
) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    handle = paid_hold(db, key)
    with Proxy(cluster.gateway) as proxy, leasehold.Client([proxy.address, cluster.gateway], timeout=2) as webhook:
        with contextlib.suppress(leasehold.Unavailable), webhook.resume(handle) as txn:
            txn.put(key, "checked")
            getattr(proxy, lost).clear()
            handle = txn.detach(60)
        db.resume(handle).commit()
    assert db.get(key) == (b"ann" if lost == "requests" else b"checked")


def test_a_detach_waits_for_a_lock_no_longer_than_the_client_says(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    with db.transaction() as payout, leasehold.Client(cluster.gateway, lock_wait=0.1) as shop:
        payout.lock([key])
        began = time.monotonic()
        with pytest.raises(leasehold.LockTimeout):
            paid_hold(shop, key)
        assert time.monotonic() - began < 20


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


@pytest.mark.parametrize("then", ["commit", "read"])
def test_run_does_not_repeat_what_was_aborted_before_its_gateway_died(
    cluster: Cluster, spawn: Spawn, key: str, monkeypatch: pytest.MonkeyPatch, then: str
) -> None:
    def work(txn: leasehold.Transaction) -> None:
        attempts.append(txn.lock([key]))
        if len(attempts) == 1:
            subprocess.run([BINARY, "abort", key, "--endpoints", cluster.endpoints], check=True)
            doomed.process.kill()
            doomed.process.wait()
        if then == "read":
            txn.get(key + "price")

    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    doomed = Gateway(spawn, cluster.endpoints)
    attempts: list[object] = []
    with (
        leasehold.Client([doomed.address, cluster.gateway], lease=600) as db,
        pytest.raises(leasehold.RolledBack, match="operator") as aborted,
    ):
        db.run(work)
    assert (len(attempts), aborted.value.transient) == (1, False)


def test_a_detach_that_is_interrupted_as_it_ends_keeps_nothing(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(_: object, ended: queue.SimpleQueue[object]) -> None:
        ended.get()
        raise KeyboardInterrupt

    txn = db.transaction()
    txn.lock([key])
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("leasehold._blocking._wait", interrupt)
        txn.detach(600)
    eventually(lambda: cluster.locks(key) == [])


@pytest.mark.parametrize("resumed", [False, True])
def test_a_cancelled_detach_ends_only_a_hold_that_nobody_can_resume(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, resumed: bool
) -> None:
    async def main() -> str | None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=600) as app:
            txn = await app.resume(paid_hold(db, key, lease=600)) if resumed else app.transaction()
            await txn.lock([key + "more"])
            proxy.replies.clear()
            detach = asyncio.create_task(txn.detach(600))
            await asyncio.to_thread(eventually, lambda: "leasehold_gateway_open_transactions 0" in gateway.metrics())
            detach.cancel()
            await asyncio.wait([detach])
            proxy.heal()
            if resumed:
                await txn.give_back()
            else:
                await asyncio.to_thread(eventually, lambda: db.held(prefix=key) == [])
            return txn.next_handle

    gateway = MeteredGateway(spawn, cluster.endpoints)
    with Proxy(gateway.address) as proxy:
        if handle := asyncio.run(main()):
            db.resume(handle).commit()
    assert db.get(key) == (b"ann" if resumed else None)


def test_a_block_does_not_end_well_after_its_detach_failed(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    handle = paid_hold(db, key)
    with (
        Proxy(cluster.gateway) as proxy,
        leasehold.Client(proxy.address) as webhook,
        pytest.raises(leasehold.Unavailable),
        webhook.resume(handle) as txn,
    ):
        proxy.close()
        with contextlib.suppress(leasehold.Unavailable):
            txn.detach(60)
    assert (db.get(key), db.held(prefix=key)) == (None, [key.encode()])


def test_a_slow_resume_is_not_taken_for_a_dead_gateway(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, ways: list[Proxy], key: str
) -> None:
    handle = paid_hold(db, key, lease=60)
    with leasehold.Client(Gateway(spawn, cluster.endpoints).address, timeout=4) as webhook:
        for way in ways:
            way.replies.clear()
            threading.Timer(5, way.heal).start()
        webhook.resume(handle).commit()
    assert db.get(key) == b"ann"


def test_a_resumer_cannot_end_a_hold_that_another_has_resumed_since(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def resumes() -> bool:
        with contextlib.suppress(leasehold.AlreadyResumed):
            db.resume(handle).give_back()
            return True
        return False

    handle = paid_hold(db, key)
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address) as webhook:
        stale = webhook.resume(handle)
        proxy.requests.clear()
        eventually(resumes)
        proxy.heal()
        eventually(lambda: stale.lease_lost)
        with pytest.raises(leasehold.Unavailable):
            stale.get(key)
        with pytest.raises(leasehold.AlreadyResumed):
            stale.rollback()
        db.resume(handle).commit()
        with pytest.raises(leasehold.AlreadyCommitted):
            stale.rollback()
    assert db.get(key) == b"ann"


def lose_answers(monkeypatch: pytest.MonkeyPatch, kind: str, count: int) -> None:
    async def lose(stream: Stream, patience: float, to_accept: float) -> pb.Response:
        nonlocal count
        answer = await receive(stream, patience, to_accept)
        if count and answer.WhichOneof("kind") == kind:
            count -= 1
            raise leasehold.Unavailable("the connection broke")
        return answer

    receive = Stream.receive
    monkeypatch.setattr(Stream, "receive", lose)


def lose_finishes(monkeypatch: pytest.MonkeyPatch, count: int) -> None:
    async def lose(channel: Channel, name: str, *arguments: Any) -> Any:
        nonlocal count
        answer = await ask(channel, name, *arguments)
        if count and name == "Finish":
            count -= 1
            raise leasehold.Unavailable("the connection broke")
        return answer

    ask = Channel.ask
    monkeypatch.setattr(Channel, "ask", lose)


@pytest.mark.parametrize("lost", [1, 3])
def test_a_sole_resumer_ends_its_hold_though_the_answers_are_lost(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch, lost: int
) -> None:
    txn = db.resume(paid_hold(db, key))
    # With its stream gone, `rollback` must go through `Finish`.
    txn.give_back()
    lose_finishes(monkeypatch, lost)
    txn.rollback()
    assert db.held(prefix=key) == []


def test_an_earlier_resumers_rollback_does_not_keep_a_later_one_from_ending_the_hold(
    db: leasehold.Client, key: str
) -> None:
    handle = paid_hold(db, key, lease=600)
    (earlier := db.resume(handle)).give_back()
    (later := db.resume(handle)).give_back()
    for _ in range(2):
        with pytest.raises(leasehold.AlreadyResumed):
            earlier.rollback()
    assert db.held(prefix=key) == [key.encode()]
    later.rollback()
    assert db.held(prefix=key) == []


@pytest.mark.parametrize("timeout", [1, 60])
def test_a_resumers_rollback_returns_only_once_the_hold_has_ended(
    cluster: Cluster, db: leasehold.Client, spawn: Spawn, key: str, timeout: int
) -> None:
    handle, doomed = paid_hold(db, key), Gateway(spawn, cluster.endpoints)
    with (
        Proxy(doomed.address) as way,
        leasehold.Client(way.address, timeout=60) as webhook,
        concurrent.futures.ThreadPoolExecutor(1) as pool,
    ):
        txn = webhook.resume(handle)
        way.targets, way.refuses, dials = [cluster.gateway], True, way.accepted
        doomed.process.kill()
        doomed.process.wait()
        webhook._inner._gateways.timeout = timeout
        rollback = pool.submit(txn.rollback)
        if timeout == 1:
            assert isinstance(rollback.exception(), leasehold.Unavailable)
            assert db.held(prefix=key) == [key.encode()]
            webhook._inner._gateways.timeout = 60
            rollback = pool.submit(txn.rollback)
        eventually(lambda: rollback.done() or way.accepted > dials + 4)
        way.refuses = False
        rollback.result()
    with pytest.raises(leasehold.RolledBack):
        db.resume(handle)


def test_a_resumers_rollback_leaves_a_connection_that_is_stuck(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, timeout=30) as webhook:
        txn = webhook.resume(paid_hold(db, key, lease=600))
        proxy.stick()
        txn.rollback()
    assert db.held(prefix=key) == []


@pytest.mark.parametrize("lost", ["requests", "replies"])
def test_a_resumers_rollback_after_an_unanswered_commit_ends_the_hold_or_raises(
    cluster: Cluster, db: leasehold.Client, key: str, lost: str
) -> None:
    async def main(handle: str) -> None:
        async with leasehold.aio.Client(proxy.address, lease=60, timeout=60) as webhook:
            txn = await webhook.resume(handle)
            proxy.stick(only_requests=True) if lost == "requests" else proxy.replies.clear()
            commit = asyncio.create_task(txn.commit())
            await asyncio.sleep(0)
            with pytest.raises(leasehold.CommitUnknown):
                await txn.rollback()
            await asyncio.to_thread(eventually, lambda: lost == "requests" or db.get(key))
            commit.cancel()
            await asyncio.wait([commit])
            if lost == "requests":
                db.settle(await txn.token())
            proxy.heal()
            with pytest.raises(leasehold.AlreadyCommitted) if lost == "replies" else contextlib.nullcontext():
                await txn.rollback()
            with pytest.raises(leasehold.AlreadyCommitted if lost == "replies" else leasehold.RolledBack):
                db.resume(handle)

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main(paid_hold(db, key)))


def test_a_resumers_rollback_raises_once_it_has_detached_again(db: leasehold.Client, key: str) -> None:
    txn = db.resume(paid_hold(db, key))
    handle = txn.detach(60)
    with pytest.raises(leasehold.Detached):
        txn.rollback()
    assert db.resume(handle).commit()


def test_a_resumers_rollback_raises_detached_if_its_unanswered_detach_took_effect(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    txn = db.resume(paid_hold(db, key, lease=600))
    lose_answers(monkeypatch, "handle", 1)
    with monkeypatch.context() as patch, pytest.raises(leasehold.Unavailable):
        lose_finishes(patch, 10**6)
        patch.setattr(db._inner._gateways, "timeout", 2)
        txn.detach(60)
    for _ in range(2):
        with pytest.raises(leasehold.Detached):
            txn.rollback()
    assert txn.next_handle and db.resume(txn.next_handle).commit()


def test_a_resumers_rollback_raises_once_its_client_is_closed(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    with leasehold.Client(cluster.gateway) as webhook:
        txn = webhook.resume(paid_hold(db, key))
    with pytest.raises(leasehold.Invalid, match="closed"):
        txn.rollback()


def test_run_does_not_repeat_what_was_aborted_after_a_conflict(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    def work(txn: leasehold.Transaction) -> None:
        attempts.append(txn.lock([key]))
        txn.get(key + "stock")
        if len(attempts) == 1:
            db.put(key + "stock", "rival")
            with pytest.raises(leasehold.Conflict) as conflict:
                txn.lock([key + "stock"])
            subprocess.run([BINARY, "abort", key, "--endpoints", cluster.endpoints], check=True)
            raise conflict.value

    attempts: list[object] = []
    with pytest.raises(leasehold.RolledBack, match="operator"):
        db.run(work)
    assert len(attempts) == 1


@pytest.mark.parametrize("locks", [False, True])
@pytest.mark.parametrize("ends_by", ["close", "cancel"])
def test_a_first_detach_that_gives_no_handle_keeps_nothing(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch, locks: bool, ends_by: str
) -> None:
    async def withhold(stream: Stream, *limits: float) -> pb.Response:
        if (answer := await receive(stream, *limits)).HasField("handle"):
            detached.set()
            # As if it were still on its way, until the stream is broken.
            await broken.wait()
            raise leasehold.Unavailable("the stream was closed")
        return answer

    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway) as app:
            txn = app.transaction()
            if locks:
                await txn.lock([key])
            txn.put(key, "ann")
            detach = asyncio.create_task(txn.detach(600))
            await detached.wait()
            if ends_by == "close":
                await app.close()
                broken.set()
            else:
                detach.cancel()
            await asyncio.gather(detach, return_exceptions=True)
            await asyncio.to_thread(eventually, lambda: db.held(prefix=key) == [])

    receive, detached, broken = Stream.receive, asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(Stream, "receive", withhold)
    monkeypatch.setattr("leasehold._gateways._CLOSE_SECONDS", 30)
    asyncio.run(main())


def test_a_detach_that_has_read_nothing_waits_for_its_row(cluster: Cluster, db: leasehold.Client, key: str) -> None:
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        with db.transaction() as holder:
            holder.lock([key])
            handle = pool.submit(paid_hold, db, key)
            eventually(lambda: any(lock["waiters"] for lock in cluster.locks(key)))
            holder.put(key, "bob")
        db.resume(handle.result()).commit()
    assert db.get(key) == b"ann"


def test_a_resumers_block_does_not_end_well_after_its_detach_was_interrupted_as_it_ended(
    db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(_: object, ended: queue.SimpleQueue[object]) -> None:
        ended.get()
        raise KeyboardInterrupt

    with (
        pytest.raises(leasehold.Unavailable),
        db.resume(paid_hold(db, key)) as txn,
        monkeypatch.context() as patch,
        pytest.raises(KeyboardInterrupt),
    ):
        patch.setattr("leasehold._blocking._wait", interrupt)
        txn.detach(60)
    assert txn.next_handle is not None
    db.resume(txn.next_handle).commit()
    assert db.get(key) == b"ann"
