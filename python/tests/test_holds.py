"""Holds that are handed on, shown and ended."""

import asyncio
import contextlib
import queue
from typing import Any

import pytest
from harness.proxy import Proxy
from harness.servers import Cluster, MeteredGateway, Spawn, eventually

import leasehold
from leasehold._channel import Channel
from leasehold._stream import Stream
from leasehold.v1 import gateway_pb2 as pb


def paid_hold(db: leasehold.Client, key: str, lease: float = 2) -> str:
    with db.transaction(lease=lease) as txn:
        txn.put(key, "ann")
        return txn.detach(60)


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


def test_one_that_publishes_is_unknown_and_stays(
    db: leasehold.Client, cluster: Cluster, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(_: object, ended: queue.SimpleQueue[object]) -> None:
        ended.get()
        raise KeyboardInterrupt

    with leasehold.Client(cluster.gateway) as app, pytest.raises(leasehold.CommitUnknown), app.transaction() as txn:
        txn.put(key, "ann")
        with pytest.raises(TypeError):
            txn.detach(600, publish=[key])  # type: ignore[arg-type]
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr("leasehold._blocking._wait", interrupt)
            txn.detach(600, publish={key: "held"})
    hold = db.find_hold(key)
    assert hold is not None and hold.handle not in repr(hold)
    db.resume(hold.handle).commit()
    assert db.get(key) == b"ann"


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


def lose_answers(monkeypatch: pytest.MonkeyPatch, kind: str, count: int) -> None:
    async def lose(stream: Stream, *arguments: Any) -> list[pb.Response]:
        nonlocal count
        answer = await exchange(stream, *arguments)
        if count and answer[-1].WhichOneof("kind") == kind:
            count -= 1
            raise leasehold.Unavailable("the connection broke")
        return answer

    exchange = Stream.exchange
    monkeypatch.setattr(Stream, "exchange", lose)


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


@pytest.mark.parametrize("lost", ["requests", "replies"])
def test_a_resumers_rollback_after_an_unanswered_commit_ends_the_hold_or_raises(
    cluster: Cluster, db: leasehold.Client, key: str, lost: str
) -> None:
    async def main(handle: str) -> None:
        async with leasehold.aio.Client(proxy.address, lease=60, timeout=60) as webhook:
            txn = await webhook.resume(handle)
            proxy.stick("requests") if lost == "requests" else proxy.replies.clear()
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


@pytest.mark.parametrize("locks", [False, True])
@pytest.mark.parametrize("ends_by", ["close", "cancel"])
def test_a_first_detach_that_gives_no_handle_keeps_nothing(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch, locks: bool, ends_by: str
) -> None:
    async def withhold(stream: Stream, *arguments: Any) -> list[pb.Response]:
        if (answer := await exchange(stream, *arguments))[-1].HasField("handle"):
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

    exchange, detached, broken = Stream.exchange, asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(Stream, "exchange", withhold)
    monkeypatch.setattr("leasehold._gateways._CLOSE_SECONDS", 30)
    asyncio.run(main())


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


def test_a_scan_that_asyncio_has_left_does_not_read_the_row_that_a_resumer_then_writes(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    orders = [f"{key}order/{number:04}" for number in range(1100)]
    with db.transaction() as txn:
        for order in orders:
            txn.put(order, "open")
    with db.transaction() as basket:
        basket.get(orders[-1])
        basket.lock([key + "seat"])
        handle = basket.detach(600)
    db.put(orders[-1], "cancelled")

    async def webhook() -> None:
        async with leasehold.aio.Client(cluster.gateway) as db, await db.resume(handle) as txn:
            async for _ in txn.scan_iter(prefix=key + "order/"):
                break
            txn.put(orders[-1], "paid")
            await txn.detach(600)

    with pytest.raises(leasehold.Conflict):
        asyncio.run(webhook())
