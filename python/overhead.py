"""Usage: overhead.py threads|asyncio CLIENTS SECONDS. Measures one Python process's closed-loop checkout.

The checkout is that of crates/gateway/examples/overhead.rs, and is checked in the same way.
"""

import asyncio
import concurrent.futures
import os
import random
import statistics
import sys
import time

import leasehold

style, clients, seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
run, end = random.getrandbits(32), time.monotonic() + seconds
times: list[tuple[float, float]] = []


def choose() -> list[str]:
    show, first = random.randrange(10_000), random.randrange(100_000)
    seats = [f"seat/{{{run}-{show}}}/{seat}" for seat in range(first, first + random.randint(1, 4))]
    return [f"account/{run}/{random.randrange(1_000_000)}", *seats]


def write(txn: leasehold.Transaction | leasehold.aio.Transaction, keys: list[str], values: list[bytes | None]) -> None:
    order = f"order/{random.getrandbits(64):016x}"
    txn.put(keys[0], str(int(values[0] or 0) + 1))
    txn.put(order, os.urandom(300))
    for seat in keys[1:]:
        txn.put(seat, order)


def buyer(db: leasehold.Client) -> None:
    while (start := time.monotonic()) < end:
        with db.transaction() as txn:
            values = txn.lock(keys := choose())
            locked = time.monotonic()
            write(txn, keys, values)
        times.append((locked - start, time.monotonic() - locked))


async def async_buyer(db: leasehold.aio.Client) -> None:
    while (start := time.monotonic()) < end:
        async with db.transaction() as txn:
            values = await txn.lock(keys := choose())
            locked = time.monotonic()
            write(txn, keys, values)
        times.append((locked - start, time.monotonic() - locked))


async def async_buyers() -> None:
    async with leasehold.aio.Client() as db:
        await asyncio.gather(*(async_buyer(db) for _ in range(clients)))


with leasehold.Client() as db:
    if style == "asyncio":
        asyncio.run(async_buyers())
    else:
        with concurrent.futures.ThreadPoolExecutor(clients) as pool:
            list(pool.map(buyer, [db] * clients))
    with db.transaction() as txn:
        orders = sum(int(value) for _, value in txn.scan(prefix=f"account/{run}/"))
if orders != len(times):
    sys.exit(f"{len(times)} commits, but {orders} orders")
lock, commit = (statistics.median(column) * 1e6 for column in zip(*times, strict=True))
print(f"{style} {orders / seconds:.0f} checkouts/s, median lock {lock:.0f} us, median commit {commit:.0f} us")
