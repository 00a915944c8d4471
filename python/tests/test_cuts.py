"""A call that is open when a cut ends, while TCP still backs off."""

import asyncio
import concurrent.futures
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import pytest
from conftest import Cluster, Gateway, Spawn, eventually, reserved_address
from proxy import Proxy

import leasehold
from leasehold._stream import Stream, now
from leasehold.v1 import gateway_pb2

TIMEOUT = 3


async def wait(seconds: float) -> None:
    """In slices, as a call counts silence. So a busy machine delays both alike."""
    for _ in range(round(4 * seconds)):
        await asyncio.sleep(0.25)


def test_a_call_on_a_connection_that_a_cut_has_killed_fails_at_its_timeout(cluster: Cluster, key: str) -> None:
    async def main(proxy: Proxy) -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=TIMEOUT) as app:
            txn = app.transaction()
            await txn.lock([key])
            proxy.stick()
            proxy.requests.clear()
            await wait(2 * TIMEOUT)
            read = asyncio.create_task(txn.get(key + "price"))
            proxy.requests.set()
            await wait(1.5 * TIMEOUT)
            assert read.done()
            with pytest.raises(leasehold.Unavailable, match="silent"):
                await read

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main(proxy))


def test_a_call_waits_for_tcp_to_resend_it_while_the_gateways_pings_arrive(cluster: Cluster, key: str) -> None:
    async def main(proxy: Proxy) -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=TIMEOUT + 2) as app:
            txn = app.transaction()
            await txn.lock([key])
            proxy.stick(only_requests=True)
            read = asyncio.create_task(txn.get(key + "price"))
            await wait(TIMEOUT + 3)
            proxy.heal()
            assert await read is None
            txn.put(key, "ann")
            assert await txn.commit()

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main(proxy))


def test_a_first_call_that_is_stuck_begins_again_once_a_new_connection_works(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, timeout=20) as app:
        app.put(key, "ann")
        proxy.stick()
        assert app.get(key) == b"ann"


def test_a_first_call_begins_again_though_other_streams_get_their_pings(cluster: Cluster, key: str) -> None:
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60, timeout=20) as app:
        other = app.transaction()
        other.lock([key])
        proxy.stick(only_requests=True)
        assert app.get(key) is None


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
@pytest.mark.parametrize("copy_ends", [True, False])
def test_a_first_call_that_begins_again_is_not_turned_away_by_its_own_copy(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, copy_ends: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls: list[gateway_pb2.Request] = []
    send = Stream.send

    def note(stream: Stream, request: gateway_pb2.Request) -> None:
        calls.append(request)
        send(stream, request)

    async def buy(txn: leasehold.aio.Transaction) -> None:
        if call == "skip_locked":
            assert await txn.skip_locked([key], 1) == [(key.encode(), b"1")]
        else:
            await (txn.take(key, 1) if call == "take" else txn.lock([key], wait=0))

    async def main(proxy: Proxy) -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app:
            await app.get(key)
            monkeypatch.setattr(Stream, "send", note)
            proxy.replies.clear()
            buying = asyncio.create_task(buy(app.transaction()))
            await asyncio.to_thread(eventually, lambda: cluster.locks(key))
            proxy.stick()
            proxy.replies.set()
            await asyncio.to_thread(eventually, lambda: buying.done() or len(calls) > 2)
            if copy_ends:
                proxy.heal()
            else:
                app._gateways.timeout = 1
            with contextlib.nullcontext() if copy_ends else pytest.raises(leasehold.Unavailable):
                await buying

    db.put(key, "1")
    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main(proxy))


Work = Callable[[leasehold.aio.Transaction], Coroutine[Any, Any, None]]


@contextlib.asynccontextmanager
async def begun_again(
    cluster: Cluster, key: str, work: Work, monkeypatch: pytest.MonkeyPatch
) -> AsyncIterator[tuple[Proxy, asyncio.Task[None]]]:
    """Runs `work` until it ends or waits for the copy of its first call, which holds `key` until the proxy heals."""
    waits = asyncio.Event()
    wait_for_copy = leasehold.aio.Transaction._wait_for_copy

    async def note(*arguments: Any, **named: Any) -> Any:
        waits.set()
        return await wait_for_copy(*arguments, **named)

    monkeypatch.setattr(leasehold.aio.Transaction, "_wait_for_copy", note)
    with Proxy(cluster.gateway) as proxy:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app:
            await app.get(key)
            proxy.replies.clear()
            working = asyncio.create_task(work(app.transaction()))
            await asyncio.to_thread(eventually, lambda: cluster.locks(key))
            proxy.stick()
            proxy.replies.set()
            await asyncio.to_thread(eventually, lambda: working.done() or waits.is_set())
            yield proxy, working


@pytest.mark.parametrize("call", ["skip 2", "skip 4", "short wait"])
def test_a_first_call_gets_the_rows_that_its_own_copy_held(
    cluster: Cluster, key: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    seats = [f"{{{key}}}{seat}".encode() for seat in "ABCDE"]

    async def buy(txn: leasehold.aio.Transaction) -> None:
        if call == "short wait":
            await txn.lock(seats, wait=0.5)
        else:
            limit = int(call[-1])
            assert [seat for seat, _ in await txn.skip_locked(seats, limit)] == seats[:limit]

    async def main() -> None:
        async with begun_again(cluster, seats[0].decode(), buy, monkeypatch) as (proxy, buying):
            proxy.heal()
            await buying

    asyncio.run(main())


@pytest.mark.parametrize("seconds", [100, 1000])
def test_skip_locked_passes_over_a_row_only_once_its_copy_must_have_gone(
    cluster: Cluster, db: leasehold.Client, key: str, seconds: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    seats = [f"{{{key}}}{seat}".encode() for seat in "ABCDE"]

    async def buy(txn: leasehold.aio.Transaction) -> None:
        if seconds < 600:
            with pytest.raises(leasehold.Unavailable):
                await txn.skip_locked(seats, 2)
        else:
            assert [seat for seat, _ in await txn.skip_locked(seats, 2)] == seats[1:3]

    async def main() -> None:
        async with begun_again(cluster, seats[1].decode(), buy, monkeypatch) as (proxy, buying):
            if seconds > 600:
                proxy.heal()
                await asyncio.to_thread(eventually, lambda: not cluster.locks(seats[2].decode()))
            monkeypatch.setattr("leasehold._transaction.now", lambda: now() + seconds)
            await buying

    with db.transaction(lease=600) as rival:
        rival.lock(seats[:1])
        asyncio.run(main())


@pytest.mark.parametrize("limit", [1, 3])
@pytest.mark.parametrize("repeats", [1, 3])
def test_skip_locked_does_not_take_its_own_rows_or_a_repeated_key_for_the_copys(
    cluster: Cluster, db: leasehold.Client, key: str, limit: int, repeats: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    seats = [f"{{{key}}}{seat}".encode() for seat in "ABCDEFGH"]
    offers = [seat for seat in seats for _ in range(repeats)]

    async def buy(txn: leasehold.aio.Transaction) -> None:
        assert [seat for seat, _ in await txn.skip_locked(offers, 2)] == seats[:2]
        await txn.lock(seats[2:3])
        await asyncio.to_thread(eventually, lambda: not cluster.locks(seats[3].decode()))
        monkeypatch.setattr("leasehold._transaction.now", lambda: now() + 100)
        assert await txn.skip_locked(seats[:3], limit) == []
        assert [seat for seat, _ in await txn.skip_locked(offers, limit)] == seats[3 : 3 + limit]
        txn.put(seats[0], "ann")
        await txn.commit()

    async def main() -> None:
        async with begun_again(cluster, seats[0].decode(), buy, monkeypatch) as (proxy, buying):
            proxy.heal()
            await buying

    asyncio.run(main())
    assert db.get(seats[0]) == b"ann"


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
@pytest.mark.parametrize("blocking", [True, False])
def test_run_is_not_turned_away_by_the_copy_of_an_earlier_attempt(
    cluster: Cluster,
    db: leasehold.Client,
    spawn: Spawn,
    key: str,
    call: str,
    blocking: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    attempts = 0

    def buy(txn: Any) -> Any:
        nonlocal attempts
        attempts += 1
        if attempts == 1:
            proxy.replies.clear()
        else:
            monkeypatch.setattr("leasehold._transaction.now", lambda: now() + 70 * attempts)
        if call == "skip_locked":
            return txn.skip_locked([key], 1)
        return txn.take(key, 1) if call == "take" else txn.lock([key], wait=0)

    def run() -> None:
        with leasehold.Client(proxy.address, lease=600, timeout=60) as app:
            app.get(key)
            app.run(buy, attempts=6)

    async def run_async() -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=60) as app:
            await app.get(key)
            await app.run(buy, attempts=6)

    db.put(key, "1")
    doomed = Gateway(spawn, cluster.endpoints)
    with concurrent.futures.ThreadPoolExecutor(1) as pool, Proxy(doomed.address) as proxy:
        running = pool.submit(run if blocking else lambda: asyncio.run(run_async()))
        eventually(lambda: cluster.locks(key))
        proxy.targets = [cluster.gateway]
        doomed.process.kill()
        doomed.process.wait()
        proxy.reset()
        assert isinstance(running.exception(), leasehold.Unavailable)
        assert attempts > 1


@pytest.mark.parametrize("fault", ["stream", "rollback", "unavailable", "expired", "none", "refused"])
@pytest.mark.parametrize("call", ["take", "add"])
def test_run_doubts_a_refusal_only_if_an_attempt_that_was_cut_off_had_taken_from_the_counter(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A shard forgets a settled attempt when it likes, so a rival stands in for what that had taken."""
    attempts = 0

    def buy(txn: leasehold.Transaction) -> None:
        nonlocal attempts
        attempts += 1
        if attempts == 1:
            txn.lock([key + "order"])
            with contextlib.suppress(leasehold.Insufficient):
                txn.take(key, 3 if fault == "refused" else 1)
            rival.take(key, 1)
            if fault in ("unavailable", "expired"):
                fail_the_next_call(monkeypatch, fault)
            elif fault != "none":
                proxy.reset()
            if fault not in ("none", "rollback"):
                txn.get(key + "other")
            raise leasehold.Unavailable("again")
        if attempts == 2:
            monkeypatch.setattr("leasehold._transaction.Transaction._wait_for_copy", let_go)
        txn.take(key, 2) if call == "take" else txn.add(key, -2)

    async def let_go(txn: leasehold.aio.Transaction, *, has_ended: bool = False) -> None:
        await rival._inner.rollback()
        await wait_for_copy(txn, has_ended=has_ended)

    wait_for_copy = leasehold.aio.Transaction._wait_for_copy
    db.put(key, "2")
    rival = db.transaction(lease=600)
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=600, timeout=60) as app:
        if fault in ("none", "refused"):
            with pytest.raises(leasehold.Insufficient):
                app.run(buy)
            assert attempts == 2
        else:
            monkeypatch.setattr("leasehold._transaction.now", itertools.count(now(), 5).__next__)
            monkeypatch.setattr("leasehold._transaction._ASK_AGAIN_SECONDS", 0.02)
            app.run(buy)
            assert db.get(key) == b"0"
    rival.rollback()


def fail_the_next_call(monkeypatch: pytest.MonkeyPatch, kind: str) -> None:
    """The call runs, but the gateway's answer is an error."""
    receive = Stream.receive

    async def fail(stream: Stream, *arguments: Any) -> gateway_pb2.Response:
        monkeypatch.setattr(Stream, "receive", receive)
        await receive(stream, *arguments)
        return gateway_pb2.Response(error=gateway_pb2.Error(kind=kind, transient=True))

    monkeypatch.setattr(Stream, "receive", fail)


@pytest.mark.parametrize("call", ["take", "lock", "skip_locked"])
def test_run_is_not_turned_away_by_a_first_call_that_was_answered_unavailable(
    cluster: Cluster, db: leasehold.Client, key: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A rival stands in for what the gateway could not release."""
    attempts = 0

    def ask(txn: leasehold.Transaction) -> object:
        if call == "skip_locked":
            return txn.skip_locked([key], 1)
        return txn.take(key, 1) if call == "take" else txn.lock([key], wait=0)

    def buy(txn: leasehold.Transaction) -> None:
        nonlocal attempts
        attempts += 1
        if attempts == 1:
            fail_the_next_call(monkeypatch, "unavailable")
        else:
            monkeypatch.setattr("leasehold._transaction.now", lambda: now() + 70 * attempts)
        ask(txn)

    db.put(key, "1")
    with db.transaction(lease=600) as rival, leasehold.Client(cluster.gateway, lease=600, timeout=60) as app:
        ask(rival)
        with pytest.raises(leasehold.Unavailable, match="perhaps by this transaction"):
            app.run(buy, attempts=3)


@pytest.mark.parametrize("end", ["commit", "detach"])
def test_a_commit_is_not_turned_away_by_the_copy_of_the_first_call(
    cluster: Cluster, db: leasehold.Client, key: str, end: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def buy(txn: leasehold.aio.Transaction) -> None:
        await txn.take(key, 1)
        txn.add(key, -1)
        await (txn.commit() if end == "commit" else txn.detach(60))

    async def main() -> None:
        async with begun_again(cluster, key, buy, monkeypatch) as (_, buying):
            assert not buying.done()
            monkeypatch.setattr("leasehold._transaction.now", lambda: now() + 100)
            with pytest.raises(leasehold.Unavailable):
                await buying

    db.put(key, "2")
    asyncio.run(main())
    assert db.get(key) == b"2"


def test_rows_that_the_copy_never_asked_for_are_refused_at_once(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def buy(txn: leasehold.aio.Transaction) -> None:
        await txn.take(key, 1)
        with pytest.raises(leasehold.Insufficient):
            await txn.take(key + "other", 1)

    async def main() -> None:
        async with begun_again(cluster, key, buy, monkeypatch) as (_, buying):
            await buying

    db.put(key, "2")
    asyncio.run(main())


def test_a_call_whose_gateway_cannot_be_dialled_is_refused_by_the_next_at_once(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("leasehold._gateways._shuffle", lambda _: None)
    with reserved_address() as dead, leasehold.Client([dead, cluster.gateway], lease=600) as app:
        txn = app.transaction()
        with pytest.raises(leasehold.Insufficient):
            txn.take(key, 1)


def test_a_call_that_takes_long_gets_shared_pings_before_its_own_are_late(
    cluster: Cluster, db: leasehold.Client, key: str
) -> None:
    async def main() -> None:
        async with leasehold.aio.Client(cluster.gateway, lease=600) as app:
            lock = asyncio.create_task(app.transaction().lock([key], wait=600))
            await asyncio.to_thread(eventually, lambda: any(one._sharing for one in app._gateways._channels))
            holder.rollback()
            await lock

    with db.transaction(lease=600) as holder:
        holder.lock([key])
        asyncio.run(main())


def test_a_large_first_write_gets_pings_while_it_is_on_its_way(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Stream.send

    def slowly(stream: Stream, request: gateway_pb2.Request) -> None:
        asyncio.get_running_loop().call_later(TIMEOUT + 3 if request.writes else 0, send, stream, request)

    monkeypatch.setattr(Stream, "send", slowly)
    with leasehold.Client(cluster.gateway, lease=600, timeout=TIMEOUT + 2) as app:
        app.put(key, bytes(2**20))
    assert db.get(key) == bytes(2**20)


def test_a_stream_whose_own_pings_are_held_up_gets_shared_ones(cluster: Cluster, key: str) -> None:
    """They pass the large messages that its own wait behind."""
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60) as app, app.transaction() as txn:
        txn.lock([key])
        proxy.stick()
        eventually(lambda: app._inner._gateways._channels[0]._sharing)
        proxy.heal()


@pytest.mark.parametrize("count", [2, 3])
def test_a_first_lock_call_that_waits_in_line_fails_at_its_timeout_however_many_gateways_fall_silent(
    cluster: Cluster, db: leasehold.Client, key: str, count: int
) -> None:
    async def main(proxies: list[Proxy]) -> None:
        async with leasehold.aio.Client([one.address for one in proxies], lease=600, timeout=2 * TIMEOUT) as app:
            lock = asyncio.create_task(app.transaction().lock([key], wait=600))
            await asyncio.to_thread(eventually, lambda: cluster.locks(key)[0]["waiters"])
            for proxy in proxies:
                proxy.replies.clear()
            await wait(2.5 * TIMEOUT)
            assert lock.done()
            with pytest.raises(leasehold.Unavailable, match="silent"):
                await lock

    with contextlib.ExitStack() as stack, db.transaction(lease=600) as holder:
        holder.lock([key])
        asyncio.run(main([stack.enter_context(Proxy(cluster.gateway)) for _ in range(count)]))


def test_a_first_lock_call_goes_on_at_another_gateway_with_what_is_left_of_its_wait(
    cluster: Cluster, db: leasehold.Client, key: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    waits, send = [], Stream.send

    def note(stream: Stream, request: gateway_pb2.Request) -> None:
        waits.append(request.lock.wait_ms)
        send(stream, request)

    async def main(proxies: list[Proxy]) -> None:
        async with leasehold.aio.Client([one.address for one in proxies], lease=600) as app, app.transaction() as txn:
            lock = asyncio.create_task(txn.lock([key], wait=600))
            await asyncio.to_thread(eventually, lambda: cluster.locks(key)[0]["waiters"])
            await wait(2)
            next(one for one in proxies if one.accepted).close()
            await asyncio.to_thread(eventually, lambda: len(waits) > 1)
            holder.rollback()
            await lock
            assert waits[0] == 600_000 and waits[1] < 599_500

    with Proxy(cluster.gateway) as first, Proxy(cluster.gateway) as second, db.transaction(lease=600) as holder:
        holder.lock([key])
        monkeypatch.setattr(Stream, "send", note)
        asyncio.run(main([first, second]))
