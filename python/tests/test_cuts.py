"""A call that is open when a cut ends, while TCP still backs off."""

import asyncio

import pytest
from conftest import Cluster
from proxy import Proxy

import leasehold

TIMEOUT = 5


@pytest.mark.parametrize("resends", [True, False])
def test_a_call_waits_for_tcp_to_resend_after_a_cut_but_not_for_ever(cluster: Cluster, key: str, resends: bool) -> None:
    async def main(proxy: Proxy) -> None:
        async with leasehold.aio.Client(proxy.address, lease=600, timeout=TIMEOUT) as app, asyncio.timeout(90):
            txn = app.transaction()
            await txn.lock([key])
            proxy.stick()
            proxy.requests.clear()
            await asyncio.sleep(2 * TIMEOUT)
            read = asyncio.create_task(txn.get(key + "price"))
            proxy.requests.set()
            if resends:
                await asyncio.sleep(TIMEOUT + 1)
                proxy.heal()
                assert await read is None
                txn.put(key, "ann")
                assert await txn.commit()
            else:
                with pytest.raises(leasehold.Unavailable, match="silent"):
                    await read

    with Proxy(cluster.gateway) as proxy:
        asyncio.run(main(proxy))
