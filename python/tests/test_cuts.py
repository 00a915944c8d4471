"""A call that is open when a cut ends, while TCP still backs off."""

import asyncio

import pytest
from conftest import Cluster, eventually
from proxy import Proxy

import leasehold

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


def test_a_stream_whose_own_pings_are_held_up_gets_shared_ones(cluster: Cluster, key: str) -> None:
    """They pass the large messages that its own wait behind."""
    with Proxy(cluster.gateway) as proxy, leasehold.Client(proxy.address, lease=60) as app, app.transaction() as txn:
        txn.lock([key])
        proxy.stick()
        eventually(lambda: app._inner._gateways._channels[0]._sharing)
        proxy.heal()
