"""A call that is open when a cut ends, while TCP still backs off."""

import asyncio
import contextlib

import pytest
from conftest import Cluster, eventually, reserved_address
from proxy import Proxy

import leasehold
from leasehold._stream import Stream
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
