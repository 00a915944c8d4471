"""Usage: victim.py threads|asyncio GATEWAY LEASE KEY. Locks the key, waits for a line, and tries to commit."""

import asyncio
import sys

import leasehold

style, gateway, lease, key = sys.argv[1:]


def with_threads() -> None:
    with leasehold.Client(gateway, lease=float(lease)) as db, db.transaction() as txn:
        txn.lock([key])
        txn.put(key, "victim")
        input("holding\n")


async def with_asyncio() -> None:
    async with leasehold.aio.Client(gateway, lease=float(lease)) as db, db.transaction() as txn:
        await txn.lock([key])
        txn.put(key, "victim")
        await asyncio.to_thread(input, "holding\n")


try:
    with_threads() if style == "threads" else asyncio.run(with_asyncio())
    print("committed")
except leasehold.Error as error:
    print(type(error).__name__)
